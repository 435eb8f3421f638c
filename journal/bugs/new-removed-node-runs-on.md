# A node that was removed while it was dead never exited

Rank 3. Fixed, unless its disk is empty.

Started again, it logged two warnings a second for ever.

**Found by** an independent tester of the operator's tools, a model.

**Cause.** A node believed a peer that called it removed only if it had registered, since a node that is being added again may meet a peer with an old map.

**Fix.** It also believes that if its own disk shows it as a member in an older map than the peer's, or as removed.

**Cost.** A removed id that is added again, as a cluster without TLS allows, must start from an empty folder.

**Test.** `a_node_that_was_removed_while_it_was_dead_exits_when_it_starts` in `tests/identity/copies.rs`.

**Left.** Another tester, also a model, started one with an empty disk. It is refused, but has no map to compare with the peer's, and so runs on. We did not try to change that.
`a_removed_node_exits_when_it_starts_with_an_empty_disk` is expected to fail.
