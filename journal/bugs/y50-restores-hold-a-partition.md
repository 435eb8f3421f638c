# Y50: one transaction of `RESTORE`s stops a partition for 15 s

Rank 2. Fixed.

A list of 100,000 short elements compresses to 4 KB. With a deadline that had passed, `RESTORE` unpacked it and dropped it, and only the 4 KB counted as work. One transaction held 3,500 of those.

**Found by** an independent tester who tried odd values (a model).

**Cause.** Work was charged for what is stored, and not for what is unpacked. A payload that turns out to be bad at its end, or whose fields have all expired, was as cheap.

**Fix.** The parser says how much it went through, also if it fails, and that is charged. It comes from [the allowance of trims](y39-backlogs-stop-job-queues.md), so no single `RESTORE` that fitted is refused now.

**Cost.** One request can unpack 256 MiB, with 64 bytes for each element.

**Test.** `what_a_restore_unpacks_counts_as_work_though_it_is_not_stored`.
