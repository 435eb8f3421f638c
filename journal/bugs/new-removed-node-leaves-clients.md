# A removed node exited before its clients had left

Rank 2. Fixed.

With no fault, `rebalance --remove` gave 5 to 7 of 8 busy node-redis clients errors for 5 s.

**Found by** an independent tester (a model), at 4,096 partitions.

**Cause.** A removed node exited as soon as it was out of the map. A client that had fetched its map during the moves still had the last few
partitions there, and only that node could have redirected it.

**Fix.** The node goes on answering `MOVED` until its clients have closed their connections, or for 10 s. That is no proof that all have heard:
a client that sends it nothing in that time meets a closed port, and recovers as after a kill. A node cannot wait for ever, and cannot tell a client anything unasked.

**Test.** `a_removed_node_redirects_its_clients_until_they_have_left` in `tests/routing/redirections.rs` failed before. The tester's case went from 38 and
17 errors to none, in two runs of 7,400 writes each.
