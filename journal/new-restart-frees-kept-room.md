# A survivor's restart gives away some of the room kept for a forced election

Rank 3. Partly fixed.

If a survivor restarts while partitions wait with one copy, it can report less than it will hold. If the second copies barely fit, `force-election` can then take it past its limit, and writes get `OOM`.

Third copies could also take some of the room kept for the second copies. That part is fixed.

**Found by** a tester (a model), on real nodes: two racks of five, 64 partitions, and one rack lost. One waiting partition was ten times the others, and its survivor was stopped for 2 s.

- In 13 of 13 runs, 1 to 7 third copies that had been held back were built. With even sizes 2 were, in 2 of 2. With no restart none were, in 7 of 7. Every force still succeeded.
- In 3 of 7 runs in which the rack was lost just after the last write, the restarted node reported 75 to 77% in place of 80%. The force took it to 103%, and 98 of 200 holds were refused. With 3 s between the last write and the loss, that happened in 0 of 5.

**Causes.** There seem to be three. Only the first has a test.

1. `Spares::size_on` in `crates/cluster/src/controller/spares.rs` takes the mean size for a copy whose node is down or loading. Too little is then kept for a large one, and a copy once built is never given back.
2. While the node is down, the second copies are shared out anew among fewer nodes, which may free room on some. That would explain the runs with even sizes. It is inferred.
3. A loaded table leaves out the log's tail whose commit was not yet on disk, and a partition with no active does not apply it until the force. That would explain the low report. It is inferred too, and was 1 to 2 MiB, which matters little on large nodes.

**Fix, for 1 and 2.** No move starts while a partition has no loaded copy, and one of its nodes is neither lost nor being removed (`is_size_awaited` in `crates/cluster/src/controller/force.rs`). That needs no estimate, and holds under any leader. To remember the last run's sizes would leave 2, and a new leader has none, as [before](new-restart-looks-empty.md).

**Cost.** While all copies of any partition are down or loading, every rebuild waits, however much memory there is: for one of them to load, or for `rebuild_delay` after the last went down. `status` names the waiting partition, but does not say that moves wait for it.

**Still open.** Cause 3. To count the log's unapplied tail in what the node reports has not been tried. It has no test: the model has no such tail.

**Tests**, in `crates/cluster/tests/cluster/memory.rs`, with the real controller on modelled nodes. Without the fix, `the_room_for_a_large_second_copy_is_kept_while_its_survivor_restarts` builds 6 third copies. It does not show 2. `a_rebuild_goes_on_once_the_last_copy_of_another_partition_is_lost_or_has_loaded` shows that the wait ends. The tester's case was not run again on real nodes.
