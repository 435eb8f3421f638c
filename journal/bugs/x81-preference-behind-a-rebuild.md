# X81: `--prefer-racks` could not be changed while a rebuild waited for room

Rank 3. Fixed.

A rack was lost, and the other two had no room for its copies. `rebalance --prefer-racks` then failed, and no active moved.

**Found by** a tester, a model, on real processes.

**Cause.** A change of policy waited for all earlier moves, and a rebuild cannot be cancelled.

**Fix.** A new preference goes ahead beside moves that want room or nodes, as `--add` does. The command ends when the actives have moved. With only the planner
changed, it would still have waited for the rebuilds, and failed.

**Limits.** `--copies` still waits. While moves are left, `rebalance --cancel` also brings the former preference back, and says so.

**Test.** `actives_follow_a_new_preference_while_a_lost_racks_rebuild_waits_for_room` in `tests/identity/five_copies.rs`.
