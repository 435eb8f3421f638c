# A standby with some full nodes refused the deletions that would have freed them

Rank 2. Fixed.

A backlog filled three nodes of six at both sites. It was deleted while the follower was down, and the source sold a little more than that, spread evenly. The standby never caught up, and the follower did not say why.

**Found by** an independent tester, a model.

**Cause.** [The first fix](y65-full-standby-stays-full.md) compared whole sites, but it is a node that is full. `Sender::add` also returned a failure's first line without its causes, which hid the limit on blocks from the follower too.

**Fix.** The follower also passes the limit if the source has less in the partitions of each full node than that node has. The map's sizes lag, so any bytes that they miss count as being in those partitions. `Sender::add` returns the whole failure.

**Test.** `a_full_node_takes_the_deletions_that_free_it_though_its_source_has_grown`. The lost causes have no test of their own.

**Cost.** As for the first fix. The source's map may be wrong by 1% of its smallest node's capacity, so a difference below that can go unseen.
