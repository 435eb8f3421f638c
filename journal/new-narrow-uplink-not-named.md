# A node with a narrow uplink is not named if clients wait for their answers

Rank 2. Partly fixed.

If a node's uplink is already narrow when a pool of waiting clients starts large writes, or carries over half of what its peers sent just before, the node may not be called slow.
It keeps its actives, and the whole pool runs at its speed. An uplink that narrows further than that under load is named.

**Found by** a tester (a model), before the change was released. With 24 workers writing 20 kB each, one uplink fell to 20 Mbit/s. The cluster went from 1,400 writes/s to 170, and
no node was named in 15 s. 0.3.0 named it in 1.6 to 4.6 s.

**Cause.** Pings now [pass bulk](paced-links.md), so a full line counts against a node only while two peers send more. Workers soon all wait at the slow node,
and each peer then gets as many writes as it does. Our test had tied each connection to one key, so the peers' load never fell.

**Fix.** The controller remembers what each node sent for 5 s. A peer also counts as faster if it sent twice as much in ten of those samples, and still sends a third as much.
The last condition leaves out a hot tag, whose peers are idle. The tester's script then named the node after 2.1 s, and after 1.4 s with 50 Mbit/s and values of 50 kB, in one run each.

**Cost.** If all lines narrow at once and only one is then full, its node may be named once. A named node gets its actives back after a while, and relapses, as in 0.3.0.

**What is left.** With nothing to remember, no figure shows that the peers' lines are wider: a node with somewhat more load on an equal line looks the same.
Naming it anyway would bring back [K64](k64-hot-tag-moves-actives.md), where well nodes lost their actives in turn, 13,572 times in 40 s. That took no fault at all, so it is the worse bug.
The pacer's burst size measures a line's width, and a heartbeat could carry it. We did not try that.

**Tests.** In `crates/cluster/tests/cluster/slow_nodes.rs`, `a_narrow_line_is_slow_though_waiting_clients_leave_its_peers_as_little_to_send` fails without the fix.
`a_line_that_was_narrow_before_the_waiting_clients_came_is_slow` is expected to fail.
