# Y87 and K9: `status` advises a `vouch` that is refused, or does nothing

Rank 3. Fixed.

**Found by** testers (models), in [the checks of 0.8.0](../checks-of-0.8.0.md) and again since.

**How it showed.** After a kill of all nodes, `status` told the operator to vouch for a folder that was empty, or that its peers knew to be old. The command then failed. A node that had just been added was enough.
Beside a node that had lost its vote before the others died, the command succeeded, and nothing followed.

**Cause.** The advice and the command went by different facts. `vouch` read each node's `Remains`. The advice read its status, where an empty node shows the lineage of the peers that it has met, and it took any one node's list of voters.

**Fix.** A node with no Raft leader adds a `disk_report` to its status: the part of its `Remains` that has no secret. `status`, `vouch` and `recover` all judge by it.
The advice names no folder that is empty or known to be old. It is given only if the rest would get a leader, by the voters in the newest log. Beside a leader, it is given only for partitions with a majority of live copies.
The advice to `recover` no longer counts an empty folder as a copy, nor says that no write is lost beside an old one.

| Option | Verdict |
|---|---|
| `status` asks for `Remains` | That needs the admin password, since it has the users' hashes. |
| `vouch` skips an empty folder | It mends one case of three, and the advice still asks for a false statement. |
| A report in the status | Chosen. |

**A wrong guess.** We first demanded that most voters be intact. Half are enough, since a third voter of four can recover from those two. `chaos` depends on that.

**Cost.** No advice is given until every running node has loaded. A node of 0.8.0 sends no report, and is advised as before.

**What is left.** An old folder of which nobody knows is still named. [That is a limit](../heard-marks.md#what-is-left), and the advice says so.

**Tests.** `tests/identity/advice.rs`. The case beside a leader has none.
