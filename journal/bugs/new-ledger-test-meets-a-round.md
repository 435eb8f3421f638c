# A test of the ledger failed in one run of 34

Rank 3. Fixed.

`it_survives_an_older_or_lost_state_beside_a_good_log` now and then found that the log no longer covered its saved state. The node did the right thing, and repaired itself from its peers.

**Found by** a developer (a model), once. We then saw it in 2 runs of 120, and kept the folders.

**Cause.** A start goes on two segments further, and a round begins after four segments plus a random share. That share is nothing in one draw of 34, so the victim's second start could begin a round, and trim the log.
We first guessed at a snapshot after the kill, and at the machine's load. Both were wrong.

**Fix.** The test was wrong to count on no round. Its victim now starts once between the backup and its use: it is killed, saved, misses a write, and comes back with the others after they are killed too.
Counting only the bytes that were written was rejected, since a node that keeps restarting would then collect segments. The manual now says what a restart counts for.
