# Over 128 scans at once of one partition on disk never end

Rank 3. Open.

150 clients ran `CLUSTERSCAN` in turns over 2,000 keys on disk. None had ended after 60 steps, and none got an error. 100 clients ended in 29 steps.

**Found by** a tester, a model, on real processes. 0.6.0 has it too.

**Cause.** A cursor is too short for a key, so a table keeps 128 bookmarks. A scan that has lost its own starts again, and so pushes out another's.

**Options, none tried.**

- A bound in bytes alone would let abandoned scans leave 256 KiB in each of 4,096 tables.
- Sharing equal bookmarks helps only while the partition does not change.
- An error for a lost bookmark would also fail a lone slow scan, which now starts again and ends.

**Test.** `many_scans_that_take_turns_all_go_on` in `seats/src/table/disk/scan.rs` is expected to fail.
