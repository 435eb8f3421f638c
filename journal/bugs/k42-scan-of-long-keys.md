# A scan could not get past a page of very long keys

Rank 3. Fixed.

With thousands of 64 KiB keys in one partition, `CLUSTERSCAN` stopped at the same cursor with an error, however often it was repeated.

**Found by** an independent tester (a model). It depended on the process's hash seed.

**Cause.** A step returned one whole page of the table, and a page's keys could pass the limit on a reply.

**Fix.** A step halves its range of hashes until the keys in it take at most 1 MiB. Cursors count with their bits reversed, so a position inside a page needs no new format.

**Test.** `a_scan_returns_the_longest_keys_in_replies_of_bounded_size` in `seats/tests/port/scans.rs` got a page of 5 MB before. The tester's six scans find all 3,968 keys.
