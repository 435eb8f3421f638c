# When checkpoints hang beside large checkpoint files, the folder passes its bound

Rank 3. Fixed.

If checkpoints hang on a node under heavy overwrites, its folder could pass the documented size before the log was full, and a full disk stopped the node.

**Found by** a tester (a model) who tried to break [the full log](k70-log-outruns-rounds.md). One node had 306 MiB of data in 4,096 partitions, overwritten flat out. With its checkpoints hung, the folder
reached 3,225 to 3,283 MiB in three runs, where 2,812 are allowed.

**Cause.** The log may take 1.5 GiB and a third of the data, whatever the checkpoint files take. Those took up to five times the data: old layers, the round's new ones, and two spare files. The earlier tests hung
the first round, when there were none.

**Fix.** The log thread removes the spare checkpoint files once the log is long enough to be slowed. They took up to 512 MiB, and the excess was at most 471. The log is now also full when the disk itself nearly is,
so passing the bound no longer stops the node.

Calling the log full by the folder's size alone was the other option. But the same load with no fault reached 2,709 MiB, 4% under the bound, so a healthy node would stop serving, which is [the worse bug](new-scripts-fill-the-log.md).

**Test.** `a_round_that_stands_still_beside_checkpoint_files_keeps_the_bound`, in `crates/log/tests/store`, failed with about 63,000 bytes where 50,432 are allowed, and now passes. The tester's run was not repeated.
