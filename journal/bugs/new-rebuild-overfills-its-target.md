# On a busy machine, a rebuild fills a node past 90% of its limit

Rank 3. Fixed.

A rebuild could take a node to 99% of its `memory_limit`, where it should stop at 90%. That leaves next to no room for writes.

**Found by** a developer, a model, running the tests under load: `a_rebuild_waits_for_room` failed 3 runs of 8.

**Cause.** Each batch set a move's reservation to the size that the partition's active reported. A move ends with an election, in which there is no active, so the size was 0.
If a batch fell in that election, further moves started on room that the target's heartbeats had yet to take the new copy from.

Our first guess was the second for which a finished copy keeps its reservation, since a timer is no proof. The model shows that fault too, if a node's report is stale for longer.
The two were not measured apart on real nodes.

**Fix.** A reservation never shrinks, and in an election the size is the last active's. A large copy keeps its reservation past that second, until its node reports it.

| Six runs at once on three cores | Runs | Failed | Fullest node |
|---|---|---|---|
| Before | 18 | 5 | 89% to 99% |
| After | 42 | 0 | 89% |

**Not done.** Heartbeats do not name copies under 1/128 of the limit, so those still rely on the timer. A new Raft leader does not know of copies that were finished just before it took office.

**Tests.** `a_new_copy_keeps_its_room_until_its_node_reports_it` in `crates/cluster/tests/cluster/memory.rs` fails without either part.
