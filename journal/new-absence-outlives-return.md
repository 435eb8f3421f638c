# A node that was back for a moment is rebuilt early

Rank 3. Open.

If a node dies again within a quarter of a second of catching up, and the Raft leader changes too, its earlier absence counts toward `rebuild_delay`. Its copies are rebuilt sooner than asked, and nothing is lost.

**Found by** the tester (a model) who tried to break the fix that counts the delay across leaders, which caused it: 3 s in place of 12, in 5 runs of 5.

**Cause.** The map's record of the absence is cleared by a later command, and a new leader counts on from it. The fix stays, since the old bug put a rebuild off for as long as leaders changed.

**To try.** Have `status` wait for that command before it says healthy.

**Test.** `the_rebuild_delay_starts_again_however_briefly_a_node_was_back` in `crates/cluster/tests/cluster/moves.rs`, expected to fail.
