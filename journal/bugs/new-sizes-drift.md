# Guessed sizes added up for good

Rank 2. Found by a tester, a model. This fix left the time until a count. Since then, [changes say how the data grows](../sizes.md), and it is needed only for older data.

**How it showed.** After repeated kills a node counted 154% of its data, where 0.6.0 counted 97%. Folds and deleted collections could make it count too little, and a size that 0.6.0 saved too low stayed so.

**Cause.** Folds, [restarts and failovers](new-restart-reads-for-sizes.md) guess what the keys that they replace took. Each checkpoint saved the result, and nothing ever measured it.

**Fix.** A cold table asks for a count of each new stack, and of the one that it starts with. The scrubber's thread reads those runs as one, and adds up what is live by the table's own formula.
The table remembers what it believed at each image, and corrects itself by the difference. A guess in a restart calls for a round after 2 s, and one in a failover within 30 s, so that an idle node is mended too.

Counting only in whole merges would cost no reads, but data that hardly changes never gets one.

**What is left.** The size is wrong until the next round and count. A partition with no key wholly on disk is not corrected, as when its one collection is always in use.
Nor is one whose runs' largest blocks add up to over 4 MiB. At first those were counted too, and `large_requests_stay_within_the_bound` then took 685 to 723 MiB of the 699 allowed, against 654 to 686 with no counts.

**Cost.** While cold partitions change, the node reads up to 11 MB/s more, on a background thread. It reads all its runs once after each start. The cost to the on-sale was not measured.

**Tests.** `deletions_that_a_restart_replays_are_taken_off_the_size` on a real node. In `seats/tests/table/sizes.rs`, those that call `recount`, and `counts_that_come_late_correct_an_error_only_once`.
