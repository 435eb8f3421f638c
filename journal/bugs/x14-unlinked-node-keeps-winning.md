# After a reboot of all, a node without links kept its partitions

Rank 2. Fixed where the logs are equal.

**Found by** a tester, a model. One node of three came back with its link port blocked, and 22 of 64 partitions served nothing.

**Cause.** Links broke a tie only after a cut. So the last active won, and logged a branch that nobody got. From then on it had the highest rank, and two unproven copies are not enough to leave it out.

**Fix.** Links always break a tie, and copies that have just started get [3 s to make them](../heard-marks.md).

**Left.** If the node without links has the longest log, which is usual under load, it must still win. Its last writes may have been committed with a disk that has since gone back, and only a link can bring them. A test of that is expected to fail.

The [marks and commit points](new-revert-beside-an-unlinked-active.md) that the election now sees do not help. Both are saved late, so after a reboot they can show that a disk is old, but never that it is not.
Take a run in which that node's last record reached nobody, and one in which it was acknowledged with a second disk that then went back. All three disks can be the same in both.
So the only cure is to carry records over the control port, which we did not build.

**Test.** `a_node_without_links_does_not_keep_its_partition_after_a_reboot_of_all`, in `crates/cluster/tests/cluster/elections.rs`.

**Since 0.7.0.** In place of the 3 s, the election [waits until some copy has links](../trusting-the-boot-record.md).
