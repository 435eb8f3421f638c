# After a forced promotion the old site sells until a command reaches it

Rank 1. A limit, now narrower.

**Found by** the design itself.

**Why no fix.** The promotion cannot reach the old site, so that would have to stop by itself once it has not heard from its standby. It cannot tell that from a standby that has died. So every outage of the standby or the follower would stop the sales, and the standby would make the store less available than none. Only a third site could tell the two apart.

**What changed.** Every command that reaches both sites now fences the old one, and a gateway that sees both leaves it or holds. [The simulator](../which-site-sells.md) checks that both sell only after a promotion that missed the other site, or a recovery.
