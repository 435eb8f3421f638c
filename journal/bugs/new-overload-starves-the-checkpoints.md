# An overload starves the checkpoints, and slots get no write for seconds

Rank 2. Partly fixed.

**Found by** [the timing of the sale](../real-holds.md#other-loads). Offered three times their best rate, or a million resent requests, three nodes of two cores kept 52 to 60% of it. Slots went up to 6 s without a write, and here 9.7 s.

**Cause.** The port was not at fault. Memory filled faster than checkpoints freed it, for five reasons that fed each other. Writes then stopped at one node, [which was called slow](k25-080-slow-verdict-takes-all-actives.md), and its load stopped the next.

1. Checkpoints needed half a core, and got a quarter, since they run at a low priority.
2. The brake rests a node's log. The other two copies commit without that, so it slowed nobody, and only left the node behind as a replica.
3. While a round wrote a node's actives, it freed nothing. Their holds were kept until written keys alone took half of the memory.
4. With little memory, rounds followed each other faster than eviction got through its stages, and each sent it back to the first.
5. The port spent up to half of a core on refusals.

**Fix.** [Each has its own](../overload.md#the-checkpoints): checkpoints and merges that are far behind get the priority of requests, the brake rests deep pipelines, eviction goes first and takes actives' unused holds, and refusals get an eighth of the time.

**Tests.** `a_lasting_overload_gets_no_node_called_slow_for_its_checkpoints` runs real nodes, and judges only counts, so not the rate. It fails on the old build, but also in about half of its runs on a crowded machine, so CI leaves it out. The parts have `eviction_goes_before_other_upkeep_only_while_memory_is_short`, `under_the_brake_pipelines_get_their_part_of_the_time_and_are_woken_for_it` and `keys_in_use_stay_while_unwritten_or_unused_ones_fill_the_memory`.

**Open.** A node's brake does not slow its peers. So with little memory it can still reach its limit, and stop its own writers. [Eviction can also fall behind](../overload.md#the-checkpoints), and then the stop has lasted until a verdict, after 3.5 s. That test's first form also demanded under 1,200 refusals for memory. It passed twice, once with none, where the old build had 3,107. Then it had 3,369 on crowded cores.
Expected to fail, with 32 MiB: `a_lasting_overload_stops_no_nodes_writers`. We did not let actives obey a replica that is at its limit, since one node could then slow every pipeline in the cluster.

**Cost.** Two more threads, and three on under four cores. Under the brake, pipelined reads are slowed too, and more holds are on disk when their buyers decide. A backlog is refused more slowly, so more of its answers take over 2 s.
