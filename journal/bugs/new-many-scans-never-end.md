# Over 128 scans at once of one partition on disk never ended

Rank 3. Fixed.

150 clients ran `CLUSTERSCAN` in turns over 2,000 keys on disk. None had ended after 60 steps, and none got an error. 100 clients ended in 29 steps.

**Found by** a tester, a model, on real processes. 0.6.0 has it too.

**Cause.** A cursor is too short for a key, so a table kept 128 bookmarks. A scan that had lost its own started again, and so pushed out another's.

**Fix.** Each scan that misses its bookmark raises the table's bound by the two that a scan needs. So a crowd starts again once or twice, and abandoned scans raise nothing. Only 128 bookmarks of ended scans stay.

**Options that lost, on paper.**

- A bound in bytes alone would let abandoned scans leave 256 KiB in each of 4,096 tables.
- Sharing equal bookmarks helps only while the partition does not change.
- An error for a lost bookmark would also fail a lone slow scan, which starts again and ends.

**Larger crowds.** A table keeps at most 8,192 bookmarks, with 256 KiB of keys. While all are in use, a scan that has lost its own gets empty steps, and pushes out no other. So a crowd ends in waves. A bookmark that is 10 s old counts as abandoned. An endless supply of new scans can still push out old ones.

**Cost.** A step looks through all the bookmarks. A raised bound stays, so a table that has seen a crowd can keep as many abandoned ones.

**Tests.** `many_scans_that_take_turns_all_go_on`. `scans_go_on_though_their_bookmarks_pass_the_bound` and `no_scan_waits_for_those_that_were_given_up`.
