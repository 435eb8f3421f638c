# Y1: the replies that nodes keep for a gateway fill them

Rank 1, fixed. Four testers, all models, found it, each by another way.

**How it showed.** With no fault, pops, `GETEX` or a pipelined `GET` and write took nodes to twice their bound, and one aborted. An empty cluster then answered `OOM`, through flushes and restarts.

**Cause.** Only that gateway thread's next record in that partition freed a reply. The only bound was 2 MiB for each table, so 8 GiB for a node. Every run stored all the sessions again, and kept them in memory.

**Fix.** [The design](../session-memory.md) has the reasons.

- A lane that rests for 100 ms, after 4 KiB of logged replies, logs a fence. That frees them on every copy.
- A copy drops replies that have been unused for 20 s. All of a node's replies may take an eighth of its memory limit, also while it loads.
- A run keeps no state in memory. A start or a merge reads it from disk.

**Tests.** `the_replies_to_a_gateways_pops_neither_fill_a_node_nor_stay`, `long_replies_are_freed_once_they_are_delivered_with_no_further_write`, `a_runs_state_takes_no_memory`, and those in `seats/src/table/session_memory`. Half of the simulator's seeds with a gateway now have copies that forget.

**The upgrade.** We filled three nodes of 128 MiB with the program of 0.8.0, and upgraded them one at a time. Each held 11 MiB or less once it had started, and under 1 MiB 25 s later. Writes were taken once the last was upgraded, since a full copy refuses for its partitions. `verify` found equal copies.

**Cost.** One more small write for each such rest. Past the bound, a reply that is lost in a failover gives `AMBIGUOUS`. A state block that goes bad after the start now fails its run's merge, and the copy is mended. No format has changed.
