# Absent nodes hid a step back from the backup

Rank 1. Fixed. Nodes that were running but out of reach [count too](../repeated-times.md).

**Found by** the tester of [the fix before](new-restarts-hide-a-step-back.md), a model. Node 0 was down at one backup and node 1 at the next, and the clocks went back 24 s in between.
`restore --until` a time that came twice succeeded, with a write from 17 s after its first turn.

**Cause.** A member that missed either backup counted as having seen no time pass, and two of those outvoted the third.

**Fix.** Such a member may have seen as much as any other. That alone was our first fix, which the next tester beat by taking the third node down during the step.
So a backup also notes the latest incarnation, and all later processes count.

**Cost.** While members are absent, one node's word can get a stretch refused that came only once.

**Test.** `a_step_is_seen_though_another_node_was_down_at_each_sighting`, in `seats/backup/src/turns.rs`. So are those after it.
