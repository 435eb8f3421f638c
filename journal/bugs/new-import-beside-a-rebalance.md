# `import` and `restore` failed beside a long rebalance

Rank 2. Fixed.

If a rebalance went on for 10 s past the end of an import, the import wrote every key and then failed with "cannot count the cluster's keys". A restore was refused before it wrote. Nothing was lost.

**Found by** an independent tester of the operator's tools, a model, in 3 runs of 3.

**Cause.** The count needs a moment when every partition has an active, and waited 10 s for one. A rebalance of many partitions has no such moment.

**Fix.** It goes on trying for as long as the number of moves left changes.

**Options.** Counting each partition by itself would not wait, but `DBSIZE` does not say which partitions it covered, so that needs a new command.

**Cost.** The command may end only when the rebalance does.

**Test.** `a_count_outlasts_moves_unless_they_stand_still`, in `seats/src/bulk/mod.rs`, fails if the count is tried only once. The tester's script shows it on real nodes, which takes too long for CI.
