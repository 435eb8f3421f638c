# A restart let moves fill a node past its limit

Rank 2. Fixed.

If a node restarted while a rebuild waited for memory, moves filled it past its limit, and writes got `OOM`. After the loss of a site, restarts also gave away the room kept for a forced election.

**Found by** a tester (a model). With five nodes at 88% and 64 partitions, a restarted node reached 95 to 115%. With two racks at 68%, `force-election` forced nothing once the survivors had restarted. 0.3.0 has the first fault too.

**Cause.** There were three.

- A node said that it had loaded in the step that sent the tables to its shards, but took its usage and sizes from the shards. So its first heartbeat showed it empty.
- While a survivor was down, its waiting partitions had no live copy, and no room was kept for them.
- While it loaded, its copies were taken to be like the others' small copies: of size 0, if all copies were large.

**Fix.** The node measures the tables as it hands them over, and ignores what a shard said before it had them. That also mends the other readers of the first usage: the node's fullness, the log's checkpoint size, compaction and `status`.
Room is kept for a partition until its last copy's node counts as lost. A copy on a node that is down or loading counts as one of mean size, also when that node's headroom for a forced election is judged.

| Option | Verdict |
|---|---|
| Say "loaded" only once each shard has answered | Elections would wait for a ping, and a node could be elected while it still named no sizes. |
| Have the controller remember the last run's sizes | A new leader has none, and the restarted node is often the leader. |
| Measure the tables at the handover (kept) | The first heartbeat is right. |

**Cost and limit.** The mean is an estimate, until the node has loaded. A survivor that stays down past `rebuild_delay` has no room kept for its partitions. Two cases remain open: [a node with an empty disk](new-empty-disk-takes-waiting-moves.md), and [room that the estimate gives away](new-restart-frees-kept-room.md).

**Tests.** `a_restart_makes_no_room_for_a_rebuild` in `tests/memory/cases.rs` (96% without the fix), and `the_room_for_second_copies_is_kept_while_a_survivor_restarts` in `crates/cluster/tests/cluster/memory.rs`.
