# Y74: `export` succeeded without some keys

Rank 1, fixed. Two testers, both models, found it.

**How it showed.** A primary of Valkey was cut off, took its keys, and came back as a replica: a third of the keys were gone. Or a node of ours was down at both ends of the export, and sold a seat in between. Both ended with `exported`.

**Cause.** The last check asked too little of Valkey, and asked only our live nodes for their counts of writes.

**Fix.** Every primary must keep its role and `master_replid`, list the same owners of slots, and call its cluster `ok`. On our side every active must be counted, at both ends.
If any member is not, or one was removed meanwhile, no partition may have had an election: only so can such a node have been an active.

**Tests.** `an_export_fails_if_its_valkey_has_been_a_replica_meanwhile` and `an_export_to_valkey_fails_if_a_node_has_come_and_gone`.

**Cost.** An export fails if partitions move while a node is down, or if a primary gets its first replica meanwhile. Its user on a Valkey cluster needs `CLUSTER INFO`.
