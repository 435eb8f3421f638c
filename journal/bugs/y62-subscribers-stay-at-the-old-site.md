# The old site's subscribers stayed connected, and heard nothing

Rank 1. Fixed.

After a switchover 4 of 4 subscribers missed every message in silence. New subscriptions and `PUBLISH` succeeded there too.

**Found by** two independent testers, both models.

**Cause.** A subscriber sends nothing, so no `STANDBY` error ever moved it. A request with no key may run at a replica as a stale read, whose gate did not look at the turn.

**Fix.** A node closes its subscribers, and its gateways' too, when the site stops selling, and closes new ones until it sells again. It does not send an error, since most libraries give up at one. Both kinds of read now pass the same gate.

**Test.** `a_site_that_does_not_sell_keeps_no_subscriber_and_takes_no_message`.

**Cost.** A cancelled switchover also disconnects the subscribers.
