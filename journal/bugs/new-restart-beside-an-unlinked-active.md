# A restart beside an active without links stopped its partitions

Rank 2. Fixed. It came with [rule F10](../heard-marks.md), and no release had it.

**Found by** the tester of that fix, a model. Node 0 of three lost its links with a write in flight, and node 1 restarted. 32 of 64 partitions served nothing for as long as the cut lasted.

**Cause.** Node 1's proof waited for node 0's word. The election then left node 0 out, but the proof stayed cleared, so the other two were never enough.

**Fix.** A proof is judged among the answers that the election uses.

**Cost.** A copy that is left out then counted as a dead one does: what only it had heard of a reverted machine was not told. That [lost sales](new-revert-beside-an-unlinked-active.md), so heartbeats now carry it.

**Test.** `a_restarted_copy_needs_no_word_from_an_active_that_is_cut_off`, in `crates/cluster/tests/cluster/elections.rs`.

**Since 0.7.0.** The part of rule F10 that this was about [is deleted](../trusting-the-boot-record.md).
