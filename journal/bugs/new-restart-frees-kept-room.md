# A survivor's restart gives away some of the room kept for a forced election

Rank 3. Fixed.

The fix is [sizes in the map](../sizes-in-the-map.md). The rest of this page is about the estimates that came before.

If a survivor restarts while partitions wait with one copy, third copies can take some of the room kept for their second copies, and the node can report less than it will hold. If the second copies barely fit, `force-election` can then take it past its limit, and writes get `OOM`.

**Found by** a tester (a model), on real nodes: two racks of five, 64 partitions, and one rack lost. One waiting partition was ten times the others, and its survivor was stopped for 2 s.

- In 13 of 13 runs, 1 to 7 third copies that had been held back were built. With even sizes 2 were, in 2 of 2. With no restart none were, in 7 of 7. Every force still succeeded.
- In 3 of 7 runs in which the rack was lost just after the last write, the restarted node reported 75 to 77% in place of 80%. The force took it to 103%, and 98 of 200 holds were refused. With 3 s between the last write and the loss, that happened in 0 of 5.

**Causes.** There seem to be three. Only the first has a test.

1. `Spares::size_on` in `crates/cluster/src/controller/spares.rs` takes the mean size for a copy whose node is down or loading. Too little is then kept for a large one, and a copy once built is never given back.
2. While the node is down, the second copies are shared out anew among fewer nodes, which may free room on some. That would explain the runs with even sizes. It is inferred.
3. A loaded table leaves out the log's tail whose commit was not yet on disk, and a partition with no active does not apply it until the force. That would explain the low report. It is inferred too, and was 1 to 2 MiB, which matters little on large nodes.

**A fix that was undone** (`51362e0`). It was the first option below, and passed the test. A tester (a model) then showed that it stopped every rebuild, however much memory there was, with no word in `status`.
With nine nodes and three down, 0 of 22 rebuilds were done in place of 15. A fourth death then left 12 partitions waiting for an operator in place of 5. That is worse than this bug.
To keep as much as that node last reported, and let the other moves go on, was not tried.

| Option | Judgement, from the code alone |
|---|---|
| Start no move that takes room while a waiting partition's last copy is on a node that is loading, or is down and not yet lost | It needs no estimate, so it covers 1 and 2 under any leader. Rebuilds would wait for that node to load, or for `rebuild_delay`. |
| Have the controller remember the last run's sizes | A new leader has none, as [before](new-restart-looks-empty.md), and it leaves 2. |
| Count the log's unapplied tail in what the node reports | For 3, beside either of the others. |

**Test.** `the_room_for_a_large_second_copy_is_kept_while_its_survivor_restarts` in `crates/cluster/tests/cluster/memory.rs` failed. It runs the real controller on modelled nodes. The restart lets 6 third copies be built if the waiting partition is ten times the others, and none if it is their size. So it does not show 2, and the model has no unapplied tail to show 3.
