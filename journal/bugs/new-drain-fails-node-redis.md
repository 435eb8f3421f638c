# A drain gave a busy node-redis client errors

Rank 2. Fixed.

When a node gave up its last active, in a `drain`, a removal or a clean restart, some of node-redis's commands failed with `Disconnects client`. One had been applied.

**Found by** an independent tester (a model), with 100 buyers on one client: 30 drains of 36 gave errors. Our own test has four buyers, and seldom has a second command in flight.

**Cause.** The first `MOVED` makes the library fetch the map. The node is no longer in it, so the library destroys that connection, with the commands whose `MOVED` is still on its way.

**Fix.** A connection that names node-redis sees each live node that has no actives, with an empty range of slots. Others do not, since some libraries would refuse such a range.

**Test.** `node_redis_is_told_of_a_node_that_has_given_up_its_last_active` in `tests/routing/maps.rs`. The tester's script, with the real library, then had no error in 12 drains and 12 removals.
