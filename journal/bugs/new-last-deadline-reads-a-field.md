# The end of a hash's last deadline read another field's value

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** 140 hashes each had a lasting field of 8 MB on disk, and a small one that expired. With no request, the node went from 312 to 1,179 MiB, and the partition had no write for up to 5.7 s.

**Cause.** After a deadline is removed, the hash looks for its latest one, by a walk from its last row. With none left, that walk went on into the fields. One step of expiry does 128 hashes.

**Fix.** A hash with no deadline left does not look.

**Test.** `the_end_of_a_hashs_last_deadline_reads_no_other_field`.
