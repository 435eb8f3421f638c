# When checkpoints hang beside large checkpoint files, the folder passes its bound

Rank 3. Open.

If checkpoints hang on a node under heavy overwrites, its folder can pass the documented size before the log is full. [Allow more space](../docs/storage.md#space) for that: a full disk stops the node.

**Found by** a tester (a model) who tried to break [the full log](k70-log-outruns-rounds.md). One node had 306 MiB of data in 4,096 partitions, overwritten flat out. With its checkpoints hung, the folder
reached 3,225 to 3,283 MiB in three runs, where 2,812 are allowed.

**Cause.** The log may take 1.5 GiB and a third of the data, whatever the checkpoint files take. Those took up to five times the data: old layers, the round's new ones, and two spare files. The earlier tests hung
the first round, when there were none.

**Why it is open.** The fix would be to call the log full by the folder's size alone. But the same load with no fault reached 2,709 MiB, 4% under the bound, and a late round needs more room than that to end in. So a healthy
node would stop serving, which is [the worse bug](new-scripts-fill-the-log.md). We did not build it. The checkpoint files must first be made smaller, for example by giving up the spares while a round is late. That was not tried.

**Test.** `a_round_that_stands_still_beside_checkpoint_files_keeps_the_bound`, in `crates/log/tests/store`, is expected to fail. On the fake disk the folder takes about 63,000 bytes, where 50,432 are allowed.
