# A scan missed a key that existed throughout

Rank 1. Fixed.

A key on disk was deleted and set again. A scan that began after the answer ended without it.

**Found by** a tester with a checked record of requests, a model.

**Cause.** The pass over memory skips keys that the runs will give. It did not look at changes that are answered but not yet applied. A checkpoint between the deletion and the new value then took the key out of the runs.

**Fix.** A key with a staged change, or one that the transaction has written, is never left to the runs. Looking only for a tombstone in memory is not enough, since the deletion may be staged too.

**Cost.** Such a key can come twice, which scans allow.

**Test.** `a_scan_finds_a_key_whose_return_is_staged_while_its_deletion_is_written`.
