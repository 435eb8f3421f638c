# A command with an unknown outcome can take effect when the Raft majority returns

Rank 2. Partly fixed.

If most voters fail in the few milliseconds between a command's ticket and its commit, the command can take effect whenever they return. It never does so after a later
command, or after `status` has shown a new leader.

**Found by** a tester of [the tickets](k49-late-commands.md), a model. Two nodes of four died just before `rebalance --remove`, which was carried out when they came back 20 s later.

**Cause.** A leader goes on for up to a second without its majority. An entry that it logs then is committed by the next leader that has it. Our manual had promised 5 s, which no Raft log can keep.

**Fix.** The leader hears from a majority before it gives a ticket, so that command is now refused. The error and the manual say to check `status` once it shows a leader.

**What remains** cannot be fixed: a new leader cannot tell whether an entry in its log was acknowledged, so it must commit it.

**Test.** `a_leader_that_has_just_lost_its_majority_gives_no_ticket` in `crates/control/src/tests/late.rs`.
