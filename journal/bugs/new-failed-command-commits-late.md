# A command with an unknown outcome can take effect when the Raft majority returns

Rank 2. Fixed as far as it can be: every such command says that its outcome is unknown.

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

**What the commands said.** An unknown outcome is a wrong answer only if the error hides it. We read every path from a change to its error, and these did:

| Case | It said | It says |
|---|---|---|
| The leader may have logged the command | "refused:", and then that the outcome is unknown | That the outcome is unknown, and to run it again |
| The connection to the node broke or timed out, or the answer could not be read | "no answer", or "cannot understand" | The same |
| The node stopped meanwhile, an upgrade had begun, or a part of the elections was forced | "refused:" | The same |
| `found` or `upgrade` lost one seed's answer, and asked the next | "nothing was changed", even if the first seed had done it | That it is done, or else that the outcome is unknown |

All of `rebalance`, `drain`, `move`, `force-election`, `found`, `upgrade`, `recover` and `reset-clock` send their changes through one function, which now decides this.
`ACL SETUSER` and `ACL DELUSER` had named `status`, which shows no users, and now say to send the command again. `import` and `restore` already said that they were unfinished.

**Tests.** In `crates/control/src/tests/late.rs`, `a_leader_that_has_just_lost_its_majority_gives_no_ticket` and
`a_command_that_commits_when_the_majority_returns_was_not_called_refused`. `crates/runtime/src/admin/client/tests.rs` has each row of the table.
