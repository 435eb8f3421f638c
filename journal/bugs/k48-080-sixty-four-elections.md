# K48: after 64 missed elections, rollback is not exact

Rank 2. Partly fixed. It is from the list of known bugs of 0.8.0.

**How it shows.** A follower that has missed over 64 elections of a partition starts it afresh, and a standby stops until `--accept-data-loss`. No write of the cluster is lost, and each says what it does.

**Cause.** A copy remembers 64 branches.

**Fix.** Rule S11. Only two kinds of election can lose a commit: a forced one, and one whose winner has only loaded its log, which may be an old disk's. Those draw a new tag. Any other keeps the last branch's.
So branches with one tag form a chain, and the oldest remembered branch vouches for all earlier ones with its tag. A copy or follower then goes on from its commit point, with a partial snapshot. Failovers, handovers and rolling restarts no longer count.

| Option | Against it |
|---|---|
| Keep more | It moves the limit. Every checkpoint, position and stream's opening carries the list, for each partition. |
| Keep every second old branch, and so on | A follower knows only its own last 64, so one that was forgotten has nothing in common again. |
| Derive each tag from the one before | Checking an old tag needs every branch in between. |
| Keep all in a file beside the log | It would work, but is a new format that moves and mends must carry. |
| Also keep the branches at which the tag changes | It would cover 64 restarts of all nodes, and not one. But 0.8.0 takes a branch to end at the next in the list, and so does `epoch_at`. |
| **Keep the tag** | Built. No format changes, and an active of 0.8.0 merely draws a new tag. |

**Cost.** If two disks of three go back unnoticed while the third copy runs and is behind, that election loses commits and keeps its tag. That is [outside the guarantees](../heard-marks.md#what-is-left). A follower that then misses 64 more elections no longer notices it.

**What is left.** A follower that misses a restart of all of a partition's copies, and then 64 elections, is treated as before. So is one that misses an election which a node won just after its own restart, by a longer log. In a cluster of one node, that is any 65 restarts. A bounded list cannot do without some such limit, since each of those restarts may be from an old folder, and takes a random number to tell.

**Tests.** `an_observer_that_lost_nothing_goes_on_however_many_elections_it_missed`, `only_an_election_that_cannot_have_lost_a_commit_keeps_the_tag`, and on real nodes `a_standby_and_tail_go_on_however_many_restarts_of_one_node_they_have_missed`. `an_observer_that_missed_a_restart_of_all_goes_on_too` is expected to fail.
