# Two drill folders serve beside a real node that has run all along

Rank 1. Open.

This is part of [drill folders for most of the voters](new-two-drill-folders.md). A running real node does not hold them back if it is no founder, or if it stalls once for over 1 s. They then serve the drill's data, in which sold seats are free.

**Found by** an independent tester, a model: 64 of 64 seats read wrongly, in 2 of 2 runs of each case.

**Cause.** `is_taken_for_a_copy` dials only the founders, remembers no refusal, and takes silence for consent.

**Why it is open.** No fix was built. Remembering a registered peer's refusal until that peer admits this node would cover both cases. But a real cluster that moves back beside a
[node that ran on](new-running-node-refuses-move-back.md) would then go on waiting after that node had died. We could not argue that no real cluster is newly refused, and each earlier change here had refused one.
The manual had promised more, and now states the limit.

**Test.** `two_drill_folders_do_not_serve_while_the_real_node_is_down`, in `tests/identity/copies.rs`, is expected to fail. It shows silence taken for consent. The added node has no test of its own.
