# A reverted machine sold seats again beside an active without links

Rank 1. Fixed. 0.6.0 has it too, and [another fix](new-restart-beside-an-unlinked-active.md) had brought it back.

**Found by** the tester of that fix, a model.

**How it showed.** Nodes 0 and 1 sold 22 seats while node 2 was down. Node 0 lost its links, node 1 was reverted with its boot record, and nodes 1 and 2 sold all 22 again.

**Cause.** The election left node 0 out, so node 1's proofs did not wait for its word. Node 1 had got its mark by the control plane, but that only ended its run as a voter.

**First fix.** A voter's mark also ends the succession in its boot record, so no later process inherits the proofs.
That left out nodes with no vote, voters whose peers answered late, and processes that were reverted as they ran.

**Fix.** The election now has the evidence itself, and needs no link for it.

- A heartbeat carries the marks of the peers that are unlinked or have restarted. An answer says where its node's log ended when it inherited its proof. Any member's later mark voids that proof, even if that member holds no copy or is too slow to answer.
- An answer also says what the copy knows to be committed. A copy is left out only if the others have all of that. This needs no restart, and no mark.

We first meant to put the marks in the answers. But an answer waits for a sync, so a slow node's would come too late.

**Cost.** Such partitions wait for node 0's links. A heartbeat grows by about 30 bytes for each unlinked peer. Nodes and Raft leaders of 0.6.0 send and use none of this.

**Left.** The evidence must have reached the Raft leader. A node that it has not heard counts as a dead one, which is [the limit of F10](../heard-marks.md#what-is-left).
A process that was reverted as it ran, and has no link to a peer with its mark, stops when [the leader passes that on](new-restart-drops-heard-marks.md), unless its log has grown past it by then.
An election that it answers sooner is held back only by a copy that answers and has heard of the commit.

**Tests.** The two that end in `loses_no_sale_beside_an_unlinked_active`, in `tests/identity/heard_marks.rs`. In `crates/cluster/tests/cluster/elections.rs`:
`a_mark_refutes_an_inherited_proof_without_a_link` and `an_active_that_is_cut_off_is_not_left_out_if_the_others_lack_its_commits`.

**Since 0.7.0.** A restarted copy [has no proof to void](../trusting-the-boot-record.md), and an answer counts only once its node has checked the leader's marks. What is left is a limit.
