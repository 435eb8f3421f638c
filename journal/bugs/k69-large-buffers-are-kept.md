# Buffers that large values grew are kept

Rank 3. Fixed.

After some large values had been written and deleted, a node with a small `memory_limit` gave `OOM` far below it.

**Found by** an independent tester under stress (a model). It showed in two runs of three.

**Cause.** A transaction's buffers were freed only when its thread began another. But a large write is slow, so another thread takes over the shard, and the first sleeps as a spare with the values and the
encoded change: 32 MB or more for each of up to three spares of each shard. The log also kept three buffers of the size of its largest frame.

**Fix.** A table thread frees large buffers before it sleeps (`Table::shrink`). The log frees its own after a frame of over 8 MiB.

**Cost.** Each such frame allocates its buffers anew. The log can still keep about 24 MiB, and 64 spare batches of up to 1 MiB, which are among the 384 MiB set aside for buffers.

**Tests.** `threads_that_sleep_keep_nothing_of_a_large_change` in `crates/runtime/tests/faulty_table.rs`, and `a_thread_that_rests_keeps_no_large_value` and `the_log_keeps_no_room_for_a_large_record` in
`seats/tests/allocations.rs`. The tester's case passed with the fix, but also once without it, so it proves little.
