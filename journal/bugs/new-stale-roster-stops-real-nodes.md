# The snapshots' roster made the real nodes exit

Rank 2, fixed. Found by a tester (a model): two snapshots that were held back elected a leader with a blank member, and both moved nodes then exited as "moved".

**Cause.** More departures made a roster the newer, but so did a later date with fewer. And a node that knew it had missed a departure still voted.

**Fix.** A roster that lacks a committed departure dismisses nobody who has it. Two nodes that both lack a departure which either has heard of refuse each other, also on open connections.

**Cost.** None seen.

**Tests.** `a_later_roster_that_lacks_a_move_stops_only_its_own_node` and `a_node_that_has_heard_of_a_move_joins_only_those_that_have_it`.
