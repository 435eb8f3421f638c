# A restart just after another node's death stopped the cluster

Rank 2. Fixed for [a restart on the same boot](../restarts-on-the-same-boot.md), for whose sake the early demotion below now takes 0.5 to 1 s. It is still open
if the second node *reboots*. The rest of this entry is as of 0.5.0.

If one node of three dies, and a second one *crashes* before the first has lost its vote, all partitions wait until the first returns or an operator runs
`force-election`. That takes a fraction of a second if the first one's process died, and about 4 s if its machine fell silent. A clean restart never does this.

**Found by** an independent tester of the control plane, a model, with a clean restart 1 s after a death.

**Cause.** A restarted voter may have forgotten, so with three voters it must hear from both others. The leader demoted a dead voter after
3 s, and needs the second node's vote to do so.

**Fix.**
- A node that is told to stop first waits until it could restart without the dead voters. It serves meanwhile.
- One voter of three whose connections are closed or refused is demoted at once. If its process is gone, that loses nothing, since it could not vote again without both others.
- So every restart of one of three now passes through two voters. The node serves only once it votes again, or after 2 s, and `status` is not healthy until it does.

On real nodes, with `kill -9` for both and one run each, all 64 partitions came back with 0.1, 0.3 and 1 s between the kills, whether or not the first was the leader. With 0.3.0 and 1 s, none did.

## Why the rest has no safe fix

We looked for a proof, from the live leader L, that the restarted voter R has forgotten nothing that matters. Take two histories.

1. The third voter D dies. R crashes, and returns with its disk.
2. L is cut off. D and R elect a leader and commit. R returns with its disk as it was at the cut, and D is cut off from both.

L and R see the same in both: R's log is what L last knew it to be, and D is silent. Going on in the second loses committed entries, and with them epochs and writes.

| Option | Why not |
|---|---|
| L vouches for R's log | It is the same in both. |
| R promises L beforehand to join no majority without it | That is the demotion. Made before D is known to be dead, it would stop every failover of L. |
| A lease: R backs nobody else for a time after it heard L | R must be back within the lease, and failover waits it out. A restart takes longer than the 1 s that failover may. |
| L sees D's port refuse connections | D may have been killed after it committed. |
| A mark outside the disk, such as in shared memory, that shows that R's disk did not go back | It does not outlast a power cut or a new container, and it is wrong for a node that has run elsewhere meanwhile. |
| Demote a silent voter at once too | It may only be paused. If L then dies, the other two could have gone on. That trades this double fault for a commoner one. |

**Cost.** A clean stop beside a silent voter takes up to 3 s longer. A restart of one of three costs about six more Raft entries. A firewall that resets connections looks like a death, [which has a price](new-live-voter-demoted.md).

**Tests.** `a_clean_restart_just_after_a_death_strands_nothing` in `tests/identity/lost_site.rs`. In `crates/control/src/tests/forgetting.rs`,
`a_voter_restarts_as_soon_as_another_is_known_to_be_gone`, and `a_voter_restarts_just_after_another_has_died`, which is expected to fail.

**Since 0.7.0.** Any restart counts as a reboot here, [unless the boot record is trusted](../trusting-the-boot-record.md). `vouch` ends the wait, and loses nothing.
