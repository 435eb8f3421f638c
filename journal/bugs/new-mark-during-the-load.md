# A former disk's mark stopped partitions if it came during the load

Rank 3. Fixed. No release has it.

A node's disk is replaced and refilled. All three are killed before a peer has saved a mark of the new disk, and those two start again. The partitions then waited for the third.

**Found by** a model, by reading. `a_refilled_node_and_one_other_serve_after_a_kill_of_all` had once failed in that way on a busy machine.

**Cause.** A mark from before a node's proofs refutes none. But the age of the proofs is restored with the log, and was 0 for a mark that came sooner.

**Fix.** The marks are kept by incarnation, and judged once the log has loaded. It costs nothing.

**Test.** `a_mark_that_comes_during_the_load_voids_proofs_unless_it_is_of_a_former_disk`.

**Since 0.7.0.** The part of rule F10 that this was about [is deleted](../trusting-the-boot-record.md).
