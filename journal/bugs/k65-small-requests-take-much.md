# Small requests make a node pass its memory bound

Rank 2. Fixed.

Short requests that each made a large value in another partition, such as `SETBIT` at the end of a new 8 MiB bitmap, all got in before the node saw that it was full.
One pipeline of 600 took a node to 2,147 MiB, against a bound of 844.

**Found by** an independent tester under stress (a model), in three forms.

| Form | Cause | State |
|---|---|---|
| `MULTI` with many `EVALSHA`s of a long script | The queue holds the script for each step, but the port charged the words that were sent. | Fixed |
| A script or `MSETEX` gives many keys one value, while replicas stall | A change holds a repeated value once, and a table's 4 MiB of staged changes were counted by length. | Fixed |
| Large values in many partitions | The 4 MiB are for each table alone, and staged items are in no total. Fullness goes round by the link thread, which is busy with those very changes. | Fixed |

**The first two fixes.** The port charges the queue's real length, and closes connections before it gives more turns, since one turn can queue megabytes.
A table says what its staged items take (`Table::staged_bytes`), and its requests wait if either that or the changes' length reaches 4 MiB.

**Cost.** A partition with 4 MiB of staged items takes no request until some are committed. Changes are applied up to 50 ms after their commit,
so short changes that stage much are held to about 80 MiB/s a partition. A staged item takes 8 bytes more.

Calls that each give 1,000 keys one 16 KB value now commit one at a time. Of a pipeline of 200, 8 were taken before the rest got `TRYAGAIN`, where 37 were before (one run each, a debug build on three
busy cores). On those cores the tester's case kept the bound without the fix too, so the test below is the evidence.

**The third form** needed [one budget for the node's writes](../write-budget.md). The tester's pipeline now takes the nodes to 547, 453 and 487 MiB, and the data to 232 MiB of 256
(one run of a debug build on four busy cores). Of the 600, 29 were taken and the rest got `TRYAGAIN`. No bystander's write failed.

**Tests.** `queued_scripts_count_by_their_length_and_not_by_their_names` in `seats/tests/port/flow_control.rs`. In `tests/memory/uncounted.rs`,
`one_value_for_many_keys_stops_near_the_limit_while_replicas_stall`, where a copy held 191 MiB at a limit of 24 without the fix, and
`small_requests_for_large_values_stop_near_the_limit`, which 0.3.0 fails in its first round.
