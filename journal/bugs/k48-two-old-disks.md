# Two disks that go back to before a failover lose writes, and the cluster says healthy

Rank 1. Fixed.

One node of five was down while writes went to two others, whose disks were then restored to before its death. Their partitions served the old values.

**Found by** an independent tester of the control plane (a model).

**Cause.** An election in which every copy had answered was decided unless two were empty or damaged. The map knew only that some epoch had committed, and not which.

**Fix.** The map records the latest epoch whose branch record was committed. An election in which no answer has reached it waits. `status` names the copies that have
gone back, and `force-election` lists the loss. The field was a flag, stored as 0 or 1, and those are true as epochs too, so old files need no migration.

The epoch in which the witnesses took over would not do. An epoch can be published and never logged, and a power cut would then strand a sound partition.

Two disks that go back *within* one epoch, or to before an epoch that the leader has not yet heard of, leave no trace anywhere. That stays outside the promise that one disk
at a time may forget.

**Cost.** One batched step in the map for each partition after each election.

**Test.** `two_old_disks_make_their_partitions_wait_until_the_latest_are_back` in `tests/surroundings/members.rs`. In `crates/cluster/tests/cluster/elections.rs`,
`copies_that_are_all_behind_a_committed_epoch_wait_for_the_operator` and `an_epoch_that_was_published_and_never_logged_strands_nothing`.
