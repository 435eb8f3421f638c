# After a site was lost, the survivors were filled past their memory limit

Rank 2. Partly fixed.

A forced election gives each partition a second copy whatever the room, so survivors that cannot hold two copies of everything still pass their limit and
refuse writes. It no longer adds a third, or lets rebuilds take the room first.

**Found by** an independent tester of the operator's tools, a model. Six nodes at 65% lost one site, and the survivors ended at 131%, where two copies would have fitted.

**Cause.** A forced election topped a partition up to three copies. Those are no moves, so nothing reserved room for them, and the rebuild's moves ran beside them.

**Fix.** It tops up to two, and leaves the third to a move. No move starts while a takeover or a forced election is undecided, or to a node that is still filling a forced copy.

**Cost.** A forced partition has two copies until its dead node is rebuilt: at once after a takeover, and otherwise after `rebuild_delay`.

**What remains.** With no room for two copies, the choice is between one copy and `OOM`, and we kept the second copy. The same happens if rebuilds have used the room before the
operator forces. `survivors_with_no_room_for_second_copies_are_not_filled_either` shows the first, and is expected to fail.

**Test.** `the_survivors_of_a_site_are_not_filled_past_their_memory_limit` in `tests/identity/forcing.rs`.
