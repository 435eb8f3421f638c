# A kill of all just after a refill needed all three nodes back

Rank 2. Fixed. It came with [another fix](new-second-start-hides-a-revert.md), and no release had it.

**Found by** the tester of that fix, a model. Node 1 was emptied and refilled, all were killed, and nodes 0 and 1 started. No partition served, in 4 runs of 6.

**Cause.** Node 0's saved mark was still of node 1's former disk, whose log was longer. Any earlier incarnation's mark voided the proofs.

**Fix.** The boot record has the first incarnation that may have earned its proofs. A mark from before that says nothing about them.
Saving marks sooner would only have narrowed the window, and not helped a peer that was away during the refill.

**Cost.** One more slot in the boot record. Without it, as after 0.6.0, every mark counts.

**Tests.** `a_mark_of_a_former_disk_voids_no_proof`, and on real nodes `a_refilled_node_and_one_other_serve_after_a_kill_of_all`.

**Since 0.7.0.** The part of rule F10 that this was about [is deleted](../trusting-the-boot-record.md).
