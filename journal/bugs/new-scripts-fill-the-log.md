# With no fault, costly scripts beside a loader fill the log, and the node stops serving

Rank 2. Fixed.

A node whose checkpoint rounds were slow stopped serving for seconds, though its folder was far from its bound. No release had this.

**Found by** a tester (a model) who tried to break [the full log](k70-log-outruns-rounds.md). One node had 16,384 partitions and one table thread. 32 clients ran scripts of 4 ms, and two overwrote 60,000 keys of 2.6 KB.

**Cause.** Each image waits behind a script, so a round takes 40 s or more. The log was called full by its own length alone, at a folder of about 1,740 MiB where 2,422 are allowed. The tester also saw that a mass deletion
lowered the limit under a long log: the whole images stood in for the data only until the round replaced them.

**Fix.** The log is full only if it is that long and the folder is also at its bound, less 256 MiB for the checkpoint file being written. Both limits go by the most data that the remaining log was written beside.
Each change only takes away states in which the log was full, so neither can stop a node that ran before.

| Build | The tester's case, for 60 s | For 126 s |
|---|---|---|
| Before the log could be full | Not run again | No stop, 2,174 MiB or more |
| By the log's length | Full for 8.6 s at 1,739 MiB | Not run |
| And the folder's size, with the file being written | Never full, in 2 runs | Full in 2 of 2 runs, for up to 3 s, at 2,260 and 2,310 MiB |
| Without that file (the fix) | Never full, in 1 run | Never full in 2 runs, at 2,227 MiB and still growing |

These are debug builds, three at a time on four busy cores, so rounds took different times in each row. The third row left room for the round's file and counted it too.

**What else we weighed.**

- Undoing the full log. The old bug was the lesser by rank, but a hung round then fills the disk, which stops the node for good. With this fix a node stops only about where it would pass its bound, so we kept it.
- Counting the unused ends of reused segments towards slowing the log. That slows healthy nodes sooner, and does nothing here, where the log was already at its slowest. They count towards the folder because they take disk.
- Slowing the log below 16 MiB/s. That needs smaller commits, or pauses that make the node look stuck. We did not try it.

**What remains.** Rounds that are slower still take the folder to within 256 MiB of its bound, and the node then stops until the round ends, with or without a fault. That is the full log's cost. A hung node's folder
also grows further than it did before this fix: to 2,122 MiB of 2,200 in the real node's test.

**Tests.** `the_log_is_not_full_while_the_folder_has_room` and `deleting_the_data_does_not_make_a_long_log_full`, in `crates/log/tests/store`, both fail without the fix.
