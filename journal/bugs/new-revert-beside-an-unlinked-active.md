# A reverted machine sold seats again beside an active without links

Rank 1. Fixed for voters. 0.6.0 has it too, and [another fix](new-restart-beside-an-unlinked-active.md) had brought it back.

**Found by** the tester of that fix, a model.

**How it showed.** Nodes 0 and 1 sold 22 seats while node 2 was down. Node 0 lost its links, node 1 was reverted with its boot record, and nodes 1 and 2 sold all 22 again.

**Cause.** The election left node 0 out, so node 1's proofs did not wait for its word. Node 1 had got its mark by the control plane, but that only ended its run as a voter.

**Fix.** That mark also ends the succession in the boot record, so no later process inherits the proofs.

**Cost.** The copies are unproven, as after a reboot, so those partitions wait for node 0's links.

**Left.** The loss remains if the election leaves out the other holder as cut off or slow, no peer with a later mark has a link to the reverted node, and one of these holds:

- The node is no voter, so it does not ask. A cluster has at most five voters.
- No such peer answers the starting voter within 1 s.
- The process was reverted as it ran, and did not start again.

Only the first was shown on real nodes. To close all three, an answer in an election would have to carry its node's marks, which was not tried.

**Tests.** `a_reverted_voter_loses_no_sale_beside_an_unlinked_active`, in `tests/identity/heard_marks.rs`. Its twin for a node without a vote is expected to fail.
