# The first message to a node that had lost power never arrived

Rank 3. Fixed.

Long after a node had come back from a power loss, the first `PUBLISH` at each other follower did not reach its subscribers.

**Found by** an independent tester (a model), on five nodes, in 3 runs of 3.

**Cause.** Followers call each other only to pass messages on. A power loss closes no connection, so the first call met a reset, and a call is never repeated.

**Fix.** After a second with no answer from a peer, a ping goes first, and that can be repeated. Ending the connection at a new incarnation would have mended this case alone, and
not a firewall that forgets an idle connection.

**Cost.** One more round trip for the first message after a quiet second.

Notes have since got [numbers](../lost-messages.md), so the call itself is repeated, and the ping is gone.

**Test.** `a_message_is_not_lost_on_a_connection_that_died_while_it_was_idle` in `tests/routing/messages.rs`.
