# A node that is cut off loses its vote, and cannot stand in for one that dies meanwhile

Rank 2. Open. A cut that resets connections must now [last half a second](../restarts-on-the-same-boot.md#wrong-guesses). The operator's command is now `recover`. The rest of this entry is as of 0.5.0.

If one node of three is cut off, and a second dies before the cut ends, nothing fails over until the second returns or an operator runs `force-election`. This takes a cut
of over 3 s, or one of any length that resets the node's connections. No data is lost.

**Found by** the tester (a model) who tried to break [the early demotion](k52-restart-after-a-death.md), with 1.5 s of resets, in 3 runs of 3. Version 0.3.0 got over a cut that short.

**Cause.** The voters are then the two others, and one of them is dead. A firewall's reset is the very packet that a dead process's machine sends, so the leader cannot tell them apart.

| Option (reasoned, not built) | Why not |
|---|---|
| Wait 3 s again | A node that exits for good, as for a failed disk, and a crash of a second within 3 s then stop the cluster. Those two go together, since the failover loads the second. A short burst of resets and a death do not. |
| Wait a shorter time | It trades one window for the other, and closes neither. |
| The surviving voter of two gives the vote back by itself | It has every committed entry. But if its disk later goes back, it and the dead voter form a second group, and lose the entries since. |

So the early demotion stays.

**Test.** `a_voter_that_was_cut_off_stands_in_for_one_that_died_meanwhile` in `crates/control/src/tests/forgetting.rs`, expected to fail.
