# Two old disks of five, and a fifth machine that booted late, lost sales

Rank 1. Fixed.

**Found by** reading, and shown on real processes by a tester, a model. All five lost power, two came back with old disks, and the last holder of the sales booted late.
The four served after 2.4 s, and sold 13 of 13 seats again. `status` said healthy.

**Cause.** Four rebooted copies took 1.2 s of silence for the death of the fifth, and four rebooted voters took 1 s. That kept our own promise that any four recover by themselves.

**Fix.** We gave up that promise, and deleted the timer with all that fed it. Unproven copies now stand in for no silent one. In a cluster with five copies, nor do rebooted voters.
[The reasoning](../two-old-disks.md) shows that nothing else could close it.

**Cost.** After a power loss on all five, a machine that stays dead takes `force-election` or `recover`. `status` gives the command. Any two may still die with no operator.

**Tests.** `two_old_disks_of_five_wait_for_a_dead_copy`, `four_rebooted_voters_of_a_cluster_with_five_copies_wait_for_the_fifth`, and on real nodes
`four_copies_recover_from_a_power_loss_by_command_and_their_backup_restores`.
