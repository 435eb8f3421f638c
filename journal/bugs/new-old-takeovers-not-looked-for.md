# Nodes that version 0.2.0 had given up were never looked for

Rank 1. Fixed.

After a takeover by 0.2.0, whose survivor was replaced, the old site returned with the new version. Both sides went on, and 26 of 64 held seats were granted again.

**Found by** a tester (a model), as a lead. We reproduced it with both releases' programs.

**Cause.** That version recorded the ids that it gave up, but neither their addresses nor the survivors.

**Fix.** The addresses come from the config's founders and from the map, and the present members stand for the survivors. Given-up nodes that were no founders, and have left the map, are found
only through one that answers.

**Test.** `the_nodes_that_an_earlier_version_gave_up_are_looked_for` in `crates/control/src/tests/versions.rs`, on a Raft file of 0.2.0.
