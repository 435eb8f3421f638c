# A very late disk stopped a partition whose third copy lacked memory

Rank 2. Fixed.

While a returning node declined a copy, and each sync of the other replica took 2 to 3 s, the partition took no write.

**Found by** a tester (a model), in 6 runs of 7, who broke [the fix for passing stalls](new-passing-stall-fills-node.md). No release had it.

**Cause.** The copy was taken after 13 needed offers in a row, and each finished sync made one that was not needed.

**Fix.** It takes two such offers in a row to clear the count. [Lowering it by one](new-short-stalls-add-up.md) was our first try.

**Test.** `a_copy_without_room_catches_up_beside_one_that_stalls_at_every_sync` in `crates/replication/tests/scenarios/offers.rs`, which fails without the fix.
