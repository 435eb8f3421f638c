# A command with an unknown outcome can take effect when the Raft majority returns

Rank 2. Partly fixed.

If most voters fail in the few milliseconds between a command's ticket and its commit, the command can take effect whenever they return. It never does so after a later
command, or after `status` has shown a new leader.

**Found by** a tester of [the tickets](k49-late-commands.md), a model. Two nodes of four died just before `rebalance --remove`, which was carried out when they came back 20 s later.

**Cause.** A leader goes on for up to a second without its majority. An entry that it logs then is committed by the next leader that has it. Our manual had promised 5 s, which no Raft log can keep.

**Fix.** The leader hears from a majority before it gives a ticket, so that command is now refused. The error and the manual say to check `status` once it shows a leader.

**What remains** cannot be fixed: a new leader cannot tell whether an entry in its log was acknowledged, so it must commit it. We checked whether the
map could then refuse it, by a bound that the command carries.

| Bound | Why not |
|---|---|
| A deadline | Every node must apply an entry alike, so the time must come from the log. The entry's own is in time. The next leader's is late also for a command that was acknowledged just before its leader died. |
| "Only in my term" | The same: the log does not show in whose term an entry was committed. |
| It counts only once a second entry confirms it | The second entry has the same window. The ticket already is such a first phase. |
| The leader logs a withdrawal when it fails | The others may have committed the command without it, and acted on it. |

Each either changes nothing, or undoes a command that was acknowledged.

**Tests.** In `crates/control/src/tests/late.rs`, `a_leader_that_has_just_lost_its_majority_gives_no_ticket`, and
`a_command_that_failed_takes_no_effect_once_its_ticket_has_run_out`, which is expected to fail.
