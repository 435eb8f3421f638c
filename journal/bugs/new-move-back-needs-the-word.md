# The manual's steps after a missed move and move back leave the cluster without a leader

Rank 3. Fixed.

Starting all the nodes ended their refusals, but gave no leader. The manual's next step, stopping the node that had missed the moves, did not either.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The map still has that node at the first addresses, so the others count as single moves, which may have twins. They ask for `force-election`, as `status` says. The paragraph left that out.

**Fix.** The manual says to run `force-election` while all the nodes are running, when it gives up none. No code changed.

**Test.** The test of this case in `tests/identity/copies.rs` already took that step.
