# A backup of 0.8.0 with over 0.85 MB of libraries could not be restored

Rank 2. Fixed before any release had it.

**Found by** an independent tester, a model.

**Cause.** [The bound on Raft's entries](y26-loads-keep-an-admin-out.md) counted JSON's escapes against the 1 MiB, and indented code has many. 0.8.0 had counted plain bytes.

**Fix.** Libraries may take 1 MiB of plain bytes again, and 2.5 MiB with escapes. That still fits in one request to a standby. Only code with hundreds of kilobytes of control characters passes the second bound.

**Test.** `libraries_that_fill_their_room_with_tabs_can_be_restored`.

**Cost.** None.
