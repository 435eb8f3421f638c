# K48: after 64 missed elections, rollback is not exact

Rank 2. Open: its fix lost data, and was undone. It is from the list of known bugs of 0.8.0.

**How it shows.** A follower that has missed over 64 elections of a partition starts it afresh, and a standby stops until `--accept-data-loss`. No write of the cluster is lost, and each says what it does.

**Cause.** A copy remembers 64 branches.

**Tried** in `fe851198`. We thought that only two kinds of election can lose a commit: a forced one, and one whose winner has only loaded its log, which may be an old disk's. Those drew a new tag. Any other kept the last branch's.
So branches with one tag form a chain, and the oldest remembered branch vouches for all earlier ones with its tag. A copy or follower then goes on from its commit point, with a partial snapshot. Failovers, handovers and rolling restarts no longer count.

| Option | Against it |
|---|---|
| Keep more | It moves the limit. Every checkpoint, position and stream's opening carries the list, for each partition. |
| Keep every second old branch, and so on | A follower knows only its own last 64, so one that was forgotten has nothing in common again. |
| Derive each tag from the one before | Checking an old tag needs every branch in between. |
| Keep all in a file beside the log | It would work, but is a new format that moves and mends must carry. |
| Also keep the branches at which the tag changes | It would cover 64 restarts of all nodes, and not one. But 0.8.0 takes a branch to end at the next in the list, and so does `epoch_at`. |
| Keep the tag | Built, and undone. No format changes, and followers went on through any number of failovers. |

**Why that lost.** Within half an hour a tester, a model, showed two ways in which a kept tag vouched for a history that had diverged. Each took 70 elections, and passed with 10.

- A copy that had mended alone, and died at once, rejoined as healthy. Once it was the active, up to 87 later sales were gone. Its commit point included seqnos that no majority had committed.
- After a wrong `vouch`, a running copy that was behind won, and kept its tag. The standby, `tail` and the backup went on in silence, and a switchover sold 200 seats twice.

Both could be mended: by the agreed commit point, and by a new tag after any vouched answer. But the rule needs every way to lose a commit to be known, and the old behaviour only refuses.

**Test.** `an_observer_that_lost_nothing_goes_on_however_many_elections_it_missed` is expected to fail.
