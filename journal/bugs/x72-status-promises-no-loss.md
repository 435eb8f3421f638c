# `status` promised that no write is lost without the node that had the only copies

Rank 1. Fixed, together with the advice to start given-up nodes (rank 3).

**Found by** a tester of the operator's tools, a model. The power failed while a sole survivor was being given two nodes, and it stayed off. Following `status` freed 62 of 64 sold seats.

**Cause.** The advice took every write to be on two disks, and never looked at the map. Nor did it look at which nodes `recover` had given up.

**Fix.** `status` and the plan of `recover` count the copies that are left with one function. `status` and `force-election` say that given-up nodes must stay off.

**Tests.** `status_promises_nothing_without_a_node_that_has_the_only_copies` and `status_does_not_say_to_start_nodes_that_were_given_up`.
