# After a site was lost, the survivors were filled past their memory limit

Rank 2. Fixed.

Six nodes at 65% lost one site, and the survivors ended at 131%, where two copies would have fitted. With no room for two, they still passed their limit, and refused all writes.

**Found by** an independent tester of the operator's tools, a model.

**Cause.** A forced election topped a partition up to three copies. Those are no moves, so nothing reserved room for them, and the rebuild's moves ran beside them.

**Fix.** It tops up to two, and leaves the third to a move. No move starts while a takeover or a forced election is undecided, or to a node that is still filling a forced copy.
The second copies go to nodes that stay within their limit. If they would not all fit, the partitions that need one go on waiting, and the command says so, and what helps.

| With no room | Verdict |
|---|---|
| Make the second copy anyway | Every write is refused, and the process can pass its bound and be killed. |
| Go on with one copy | Seats would be sold on one disk. |
| Force as many as fit | That fills the nodes, and stops the other partitions' writes. |
| Let those partitions wait | Chosen. Nothing is lost, and the other partitions serve. |

**Cost.** A forced partition has two copies until its dead node is rebuilt. Without room, it serves no reads either, until the operator finds memory. That also happens if rebuilds have used the room before the
operator forces. Sizes are exact for large partitions and a mean for the rest.

**Tests.** `the_survivors_of_a_site_are_not_filled_past_their_memory_limit` and `survivors_with_no_room_for_second_copies_are_not_filled_either` in `tests/identity/forcing.rs`.
