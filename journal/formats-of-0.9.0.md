# The formats of 0.9.0

**The problem.** A dozen fixes were written at once, and several needed a new message or field. 0.8.0 must upgrade one node at a time, and each format should change once.

| Option | Verdict |
|---|---|
| Design every change on paper first, as [for 0.8.0](formats-of-0.8.0.md) | Most causes had only been read, and not shown. Their formats would have been guesses. |
| Each fix raises what it needs | Several cluster versions in one release, and mixes of them to test. |
| **Chosen:** raise the cluster version and the data folder first, and let each fix add optional or tagged fields behind them | Fixes landed in any order. |

**The rule.** Nothing that 0.8.0 cannot read goes to a peer, a log, Raft or a gateway before the map says cluster version 4. Reading never depends on the version.

| Format | What is new |
|---|---|
| Cluster version 4 | An expiring field's length beside its deadline. Stamps of the rules on programs. Turns for edits of the users. A site's former peers and losses. Whether the cluster has gateways. |
| Data folder 7 | A count in the footer of an oldest run, and the times at which the node has run in `turns.json` |
| Gateway's wire 5 | Typed refusals, looks and wakes, and frames for messages, events and a new password |
| Optional fields | In `status`, lag reports, a backup's head and `tail`'s positions |
| The tools' commands | `BULKFLUSH` and `BULKGET` changed. Tools and nodes must be of one release, as before. |

**Wrong guesses.**

- We expected new versions of changes, control messages and backups. Optional fields did for all three.
- We took the mixed cluster for safe, since it runs the old formats. But new code that relies on version 4 had dropped an old check, and [a withdrawn password stayed in](bugs/new-withdrawn-password-stays-in-an-upgrade.md).
- We meant to leave the program's version until the release. The tools tell old nodes by it, so it had to rise with their commands.

**Left.** Nodes of 0.7.0 are refused, but the code that writes changes for cluster version 2 is still there.
