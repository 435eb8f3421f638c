# Clients that retry hide a narrow uplink

Rank 2. Fixed by [weights](../weights.md), which replaced these rules and their tests. The rest describes 0.5.0.

If a node's uplink narrows while clients keep resending large writes that it refuses, it may be called slow only once. It then gets its actives back and keeps them, and their writes fail for as long as the line is narrow. Drain it.

**Found by** a tester (a model), in 4 runs of 4, who broke [the fix for uploads](new-hot-uploads-called-slow.md). In 60 s, 337 small writes failed, against 14 before the rules for narrow lines were changed.

**Cause,** by reading. A node that receives far more than its peers is excused, since uploads may fill its line. Refused writes that come again count as received, so the fault makes its own excuse.

**Not tried.** Count only the requests that were admitted. Or undo the excuse with the probes and the rule for downlinks that made it necessary: each of four changes to these rules has caused a bug.
The excuse stays for now, since without it a well node loses its actives with no fault at all.

**Test.** `a_narrow_uplink_is_named_though_its_clients_retry` in `crates/cluster/tests/cluster/slow_nodes.rs` is expected to fail.
