# A removed node stayed ready while it saw its clients off

Rank 3. Fixed.

For up to 10 s a removed node answered `/ready` with 200, and ignored SIGTERM. No release had this bug.

**Found by** the tester (a model) who tried to break [that wait](new-removed-node-leaves-clients.md), which caused it.

**Fix.** The node closes its HTTP port first, and a signal ends the wait.

**Test.** `a_removed_node_is_not_ready_and_can_be_stopped_while_it_redirects` in `tests/routing/redirections.rs`, which failed before.
