# Y85: a clean stop between regions gives up its handover

Rank 2. Fixed. [K49](k49-080-node-exits-before-clients-hear.md) was the row's other half.

**Found by** a tester (a model). With round trips of 120 ms, the preferred node still had 3,400 of its 4,096 actives 10 s after SIGTERM. It dropped them at once, and up to 42 of 64 clients lost a connection with a write under way.

**Cause.** A node handed over 32 partitions at a time at any distance, and each takes about four round trips. The leader let it go after 10 s, and the node left after 20 s, however well that was going.

**Fix.** The number at a time grows with the distance, so that as many end in a second. Both time limits now count from when the node's actives last fell to a new low. A stop that gets no further ends as before.

We first went only by the links' best round trips. The tester's script adds its delay to links that are up, so its stop had no error but took 60 s. A stopping node now also goes by its latest round trip. Others do not, since an overload lengthens that too.

Either half alone leaves the bug. More at a time still meets the limit with more partitions, or on a slower Raft log. Waiting alone would take a minute here, which is when systemd kills the node.

**Cost.** At 120 ms, 800 partitions pause at a time, each for as long as before. Drains and returns get the same allowance, within the pace that a busy node has room for.

**Tests.** `crates/cluster/tests/cluster/stops.rs`. The node's own limit has none, since that would take over 20 s.
