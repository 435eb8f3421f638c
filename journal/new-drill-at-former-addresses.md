# A data folder from a drill at the cluster's former addresses is taken for the node's own

Rank 2. Open.

If a restore drill ran at addresses that the cluster once had, and one of its data folders is then put into the live cluster, nothing refuses it.
After a restart that node can lead, and all the nodes then wait. Never bring a folder back from a drill.

**Found by** a tester, a model. It is what remains of [an earlier bug](new-drill-folder-returns.md), and takes the same mistake by the operator.

**Cause.** `check_folder` accepts every address that a member has had, so that a disk from before a move is not refused.

**Not tried.** The drill's folder has left an address that the live cluster has never left, so a handshake that carried former addresses could tell.
That changes the protocol and refuses more, and this check has already [refused real folders](new-move-back-refused.md) once. There was no time to have it tested.

**Test**, expected to fail: `a_data_folder_from_a_drill_at_the_clusters_former_addresses_is_refused`, in `tests/identity/copies.rs`.
