# Moving the founders one by one locked the last one out

Rank 2. Fixed.

After the last founder had moved, the nodes that were added later refused it as a copy of the cluster. And the manual had no way to move
a cluster whose founders were all gone.

**Found by** an independent tester of the control plane, a model.

**Cause.** Nodes tell a cluster from its copy by whether their configs share a founder's address. A running node has the list that it read at its
start, which by then shared nothing with the last founder's.

**Fix.** A node also counts the addresses at which it has admitted a founder, on the control port and in `status`. A copy never admits
the original, so the two still share nothing.

With no founder left, and every address new, nobody knows where a peer is, and no code can mend that. Listing the present nodes under `members`
always worked, and the tester's script passes only in that form. The manual and the waiting node now say so, and the control simulator does it in place of skipping the case.

**Cost.** None.

**Tests.** `a_cluster_with_no_founder_left_moves_once_its_configs_list_its_nodes` and
`the_founders_move_in_turn_while_the_later_nodes_keep_their_configs` in `tests/identity/copies.rs`.
