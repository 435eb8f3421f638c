# One hung disk stops a partition whose third copy lacks memory

Rank 2. Fixed.

While a returning node declined a copy for want of memory, a hung disk under either other copy stopped the partition's writes until the disk answered. A clean stop of either took 10.5 s.

**Found by** a tester (a model), who broke [the fix that lets a copy decline](k67-returning-node-and-slow-observer.md). No release had it.

**Cause.** The active called the copy needed only if too few others had a stream and their place in the log. A node that syncs nothing has both, and the active always counted itself.
A stopping node waits for the third copy to be in step, and that copy waited for it to be gone.

| Option | Verdict |
|---|---|
| Undo the declining | A returning node would pass its bound at every start again, with no further fault. |
| Call the copy needed when a commit is late | The gate refuses writes once it sees the stall, so there may be no commit to be late. |
| Have the controller readmit the copy when another is slow | It would make an unproven copy a witness just before an election, also where memory is plentiful. |
| Leave out the nodes that are known to be unwell (kept) | It changes only when a snapshot is taken. Commits and elections keep their rules. |

**Fix.** The node tells its replicator which nodes are out of reach, have stopped syncing, are slow in the map, or are not up. An offer is needed if the partition could not commit without them.
The copy catches up and is readmitted, and a sick active can then be replaced.

**Cost.** A passing stall, a slow node or a rolling restart makes the node take the copy, and pass its limit as in 0.3.0. It asks once a second, so the snapshot begins up to 1.3 s after the fault is known.
[A later fix](new-passing-stall-fills-node.md) spares it the first two, and waits 3 s longer.
A failover beside a declined copy still waits for the whole snapshot: the first write came after 0.85 s with 26 MiB (one run of a debug build, on a busy machine).

**Tests.** In `tests/memory/declined.rs`, `writes_go_on_when_the_disk_of_another_copy_hangs` and `another_copy_stops_cleanly_without_waiting_out_its_limit`.
