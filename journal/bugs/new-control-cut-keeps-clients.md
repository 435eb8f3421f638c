# A node that had lost only its control connections kept its clients

Rank 2. Fixed by [one rule for every cut](../cut-off-nodes.md). What follows is the state before that.

If only a node's outgoing control packets are lost, or its links return from a cut before its control connections, it answers `TRYAGAIN` and gives out its old map until the cut ends. redis-py stays with it, although its partitions have failed over. Stop that node, or mend the network. No data is lost.

At first any cut of the control connections alone did that. Its partitions failed over, but it went on giving out its old map and answering `TRYAGAIN`. redis-py and valkey-py stayed with it for the whole cut.

**Found by** the tester (a model) who checked a record against the promises: 18 of 18 clients made no write in 20 s.

**Cause.** [Sending clients away](k36-cut-off-node-keeps-clients.md) went by links alone.

**Fix.** A replica that closes its stream for a newer epoch proves that there is a newer map. If no map follows within a second, and the node has no stream left, it refuses at once and sends its clients to those replicas. No message has changed: the close always had its reason.
The tester's script then saw no gap over 0.1 s from the fifth second on.

**Options.** Going by the control connections would make every node refuse the map when all of them are cut, although all actives still serve. Going by the lack of streams alone would do that to the survivor of a forced election.

**Wrong guess.** We first changed only the error. But the node still logged the next write, which got `AMBIGUOUS` after 2 s.

**What remains.** A second tester (a model) showed those two cases in 3 runs of 3 each, and the same before the fix. In both, the node's streams have ended before any close comes. No fix was tried, since no time was left to test one.
A node that has had no map for a while, and has no stream either, could send its clients away too. Two nodes that are cut off together may also keep each other's streams, which was not tried.
`a_node_whose_links_return_without_its_control_connections_gives_out_no_old_map` was expected to fail.

**Test.** `a_node_that_has_lost_only_its_control_connections_sends_its_clients_away`, in `tests/routing/maps.rs`.
