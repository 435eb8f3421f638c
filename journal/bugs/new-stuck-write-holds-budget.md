# One stuck large write stops large writes to healthy partitions

Rank 2. Fixed.

After a large write was given up in a partition with no majority, its node refused writes of 200 kB or more to its other partitions until the majority returned.

**Found by** a tester (a model), before the change was released. Two nodes of seven died with a `SET` of 8 MB on its way. Of 30 later writes to partitions with all their copies up, 9 got `TRYAGAIN`.

**Cause.** A prepare that was given up stays [charged at a quarter](../write-budget.md), which was chosen against a budget of 32 MiB. The [pace](../write-pace.md) then
cut that budget to 1 MiB on a quiet node, and grows only with commits. The 2 MB filled it for good.

**Fix.** What closed partitions hold has a count of its own. It comes off the memory budget, and the pace does not see it. The tester's script then had no refusal in 30.

**Cost.** A record that was given up on a slow line still has to be sent, and the pace no longer allows for it. Until the stuck write is given up, which takes up to 1.75 s, it
still holds the pace, and other large writes wait or get `TRYAGAIN`. Given-up writes of 128 MiB in all, or of less near the memory limit, still fill the memory budget.

**Tests.** `a_large_write_that_is_stuck_does_not_stop_large_writes_to_other_partitions` in `tests/isolation/dead_nodes.rs`, on real nodes, fails without the fix.
`what_was_given_up_takes_memory_and_none_of_the_pace` in `crates/node/src/admission/write_budget` keeps the bound on memory.
