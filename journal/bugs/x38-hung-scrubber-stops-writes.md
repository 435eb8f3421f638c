# X38: one hung read of a scrubber stopped all writes

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** One read on one node hung, as at a bad sector. Its memory filled with unwritten changes, and all 16 partitions then refused writes, beside two healthy nodes.

**Cause.** The scrubber ran on the thread that writes checkpoints, and held their lock while it read.

**Fix.** It has a thread of its own, and holds only the run that it reads. A hung read also [makes its node slow](x45-hung-reads-go-unnoticed.md). A time limit was no option, since a thread cannot leave a read.

**Cost.** One more thread. The file stays on the disk until the read ends.

**Test.** `a_hung_scrubber_stops_no_checkpoint`.
