# One replica with a slow disk gives OOM to all writes

Rank 2, fixed. A tester, a model, found it. The fix of [X37](x37-returning-replica-stops-writes.md) caused it, and no release had it.

**How it showed.** Three nodes with a limit of 64 MiB took 30 MB/s, and one wrote its checkpoints at 13 MB/s. After 27 s it was full, and every write got `OOM`. Its process then passed its memory bound.

**Cause.** A node was full once a whole round had not ended its shortage. Its peers now go on without it, so their backlog refilled whatever a round freed. A full node also gave credit again, so the rest of that backlog poured in.

**Fix.** A round counts against a node only if little was unwritten throughout: under a sixteenth of the limit, and under 32 MiB. A full node that is 32 MiB over its limit gives no credit while it has more than that to write. It cannot withhold credit for good, since deletions must reach it.

**Cost.** A node that is really out of memory says so a round or two later, and a busy replica perhaps only at 32 MiB over its limit.

**Tests.** `a_replica_whose_checkpoints_are_outrun_is_never_full` on real nodes, `a_replica_whose_peers_refill_it_after_each_round_is_not_full` and `a_full_replica_takes_changes_at_the_pace_of_its_rounds_and_stays_full`.
