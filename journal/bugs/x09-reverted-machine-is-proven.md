# A machine that is reverted with its boot record counts as proven

Rank 1. Open, after one failed attempt.

One node of three was reverted with its memory, and the active died. The third had missed the last sales, and 22 of 22 seats were sold again.

**Found by** reading, and shown by a tester, a model.

**Cause.** The boot record is the only evidence of an old disk, and it has gone back too.

**The attempt (`4cfd0076`).** Each node tells its peers how many batches it has synced, at most every 100 ms. They tell its next process, which drops its proofs if it knows of fewer.
That ended the tester's case. But quiet copies stayed unproven in 11 simulator seeds, and the attempt's own test failed, which was not traced. Our guess is that a late message drops proofs that were earned again. It also left the Raft vote uncovered.

**To try next.** Drop only inherited proofs.

**Test.** None. One on real nodes (`7439258d`) showed the loss in only three runs of four, and was removed.
