# On a full node, a write passes a refused read that was behind an `OOM`

Rank 2, fixed. A tester, a model, found it in the fix of [Y32](y32-refusals-were-text.md). No release had it.

**How it showed.** `SET` got `OOM`, and two slow reads behind it were refused later. A `DEL` that had arrived meanwhile applied, so the resent `GET` gave nil.

**Cause.** `OOM` began a new chain, while the old one's reads still ran. Their refusal broke only the old one. The simulator had been taught to do the same, and so missed it.

**Fix.** `OOM` ends only a round of writes within the chain. Any other refusal breaks the chain in all its rounds. Our first design had the port refuse writes until the old reads were answered. It was dropped unbuilt, since later reads would still have passed.

**Tests.** `a_read_that_is_refused_late_stops_what_was_sent_after_a_full_nodes_refusal`, and [the simulator's stricter checks](../replaced-tests.md#stops-and-oom).

**Cost.** A chain's name is two bytes longer, in memory only.
