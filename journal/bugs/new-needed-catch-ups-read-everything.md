# A death during another node's catch-up has every missed record read at once

Rank 2. Fixed.

**Found by** a tester (a model). A node returned to 600 values of 3 MB, and a second died before it had caught up. The third went from 410 MiB to 1,227 within 0.6 s, with a bound of 678.

**Cause.** Catch-ups that commits wait for skipped the queue, however many there were. Each reads its records from disk ahead of its credit.

**Fix.** They still go first, but only while those under way may have read less than `retained_bytes` together. One counts for at most a quarter of that, so four always run. Those whose records are in memory do not wait.

A budget in the queues' own reads was the tester's other idea. A stream with no credit could hold it for good.

**Cost.** The link carries the same bytes, so the last partition resumes no later, but for one more round trip for each 32 MiB.

**Test.** `a_death_does_not_have_every_missed_record_read_from_disk_at_once`, in `crates/replication/tests/scenarios/returning.rs`.
