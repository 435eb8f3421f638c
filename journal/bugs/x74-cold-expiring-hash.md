# X74: a large hash whose fields expire could not be restored

Rank 2. Fixed for fields of like sizes.

`restore` of 20,000 expiring fields of 20 KB, into a node with 128 MiB, got `TRYAGAIN` until it gave up.

**Found by** a tester, a model, on real processes.

**Cause.** A node reads a field to give it a deadline, and one part had 17,000 deadlines. Their blocks were more than waiting requests may hold.

**Fix.** The limit on a part's rows from [X70](x70-overwrite-deletes-a-key.md), where a deadline also counts the mean size of its hash's fields. That entry has the cost and the test.

**Limit.** The mean is an estimate. By the code, a hash of many small lasting fields, whose few expiring ones come to over 128 MiB on disk, can still fail in this way.
