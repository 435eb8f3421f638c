# X38: one hung read of a scrubber stopped all writes

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** One read on one node hung, as at a bad sector. Its memory filled with unwritten changes, and all 16 partitions then refused writes, beside two healthy nodes.

**Cause.** The scrubber ran on the thread that writes checkpoints, and held their lock while it read.

**Fix.** It has a thread of its own, and holds only the run that it reads. A hung read also [makes its node slow](x45-hung-reads-go-unnoticed.md). A time limit was no option, since a thread cannot leave a read.

**Cost.** One more thread. The file stays on the disk until the read ends.

**Test.** `a_hung_scrubber_stops_no_checkpoint`.

## The test's wait of 60 s

It once waited 60 s for a write. It stalled every read of the node, and relied on no write needing a block. Two ordinary events make one need a block:

- A write that times out is resent. If the first attempt applied and was evicted meanwhile, the resend must read it. A stalled sync on CI's shared disk is enough.
- A filter admits one absent key in 65,000. With 80 new keys and a few runs, that is one test run in a few hundred.

With all reads stalled, a write to a key on disk gave the same 60 s and the same message. The old run left too little to say which of the two it met.
Our first guess was a round that gives up on a late image and reads the log back. Starving the table threads for 8 to 20 s did not bring that about in four tries.

The test now stalls only the scrubber, checks that it stays stalled, and also overwrites keys on disk.
Putting the bug back then showed a second weakness: the test noticed it in only 1 run of 8, since the thread mostly hung in a count, which came first. So `a_hung_count_stops_no_checkpoint` keeps that timing, and this test waits until the counts are done. It then noticed the bug in 4 runs of 4.
