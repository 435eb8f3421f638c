# A node with a narrow uplink is not named if clients wait for their answers

Rank 2. Fixed by [weights](../weights.md), which replaced these rules and their tests. The rest describes 0.5.0.

If a node's uplink is already narrow when a pool of waiting clients starts large writes, and the node also has a third more to send than its peers, or their lines do not show four times its width,
it may not be called slow. It keeps its actives, and the whole pool runs at its speed.

**Found by** a tester (a model), before the change was released. With 24 workers writing 20 kB each, one uplink fell to 20 Mbit/s. The cluster went from 1,400 writes/s to 170, and
no node was named in 15 s. 0.3.0 named it in 1.6 to 4.6 s.

**Cause.** Pings now [pass bulk](../paced-links.md), so a full line counts against a node only while two peers send more. Workers soon all wait at the slow node,
and each peer then gets as many writes as it does. Our test had tied each connection to one key, so the peers' load never fell.

**First fix.** The controller remembers what each node sent for 5 s. A peer also counts as faster if it sent twice as much in ten of those samples, and still sends a third as much.
The last condition leaves out a hot tag, whose peers are idle. The tester's script then named the node after 2.1 s, and after 1.4 s with 50 Mbit/s and values of 50 kB, in one run each.

**Cost.** If all lines narrow at once and only one is then full, its node may be named once. A named node gets its actives back after a while, and relapses, as in 0.3.0.

**Second fix.** A line that was narrow before the load came leaves nothing to remember. So a link now follows a frame of over 4 KiB with a ping, at most ten times a second. The frame's bytes over the ping's whole
round trip are a width that the line has at least, and the heartbeat carries the best of the last second. A peer counts as faster if that is four times what the full line carries, and it has sent three quarters as much.
The pacer's burst size would not have done: it grows only while bursts are full, and starts at a guess.

With the tester's pool started on a line that was already narrow, one run each:

| Lines | Before | After |
|---|---|---|
| One of 20 Mbit/s | Not named in 15 s, 171 writes/s | Named after 1.5 s |
| One of 100 Mbit/s, 5 nodes, 50 kB | | Named after 1.8 s |
| All of 20 or 100 Mbit/s, 0 to 50% of the writes sent to one node | | Nobody named, in 5 runs |

**What went wrong on the way.** We first asked only that the peer had sent half as much. A shaper with a bucket of 50 ms lets a probe through at full speed, and on three such lines the node with 1.65 times the load was named
after 13.6 s (0.3.0: 8.2 s). With three quarters it was not, nor with buckets of 200 ms and 1.25 times the load. Deep buckets and a nearly even load may still get a well node named.

**What is left.** A probe shows at most one frame for each millisecond of round trip, so small values or distant peers show little. A node with more of the load is spared on purpose. Naming it anyway would bring back
[K64](k64-hot-tag-moves-actives.md), where well nodes lost their actives in turn, 13,572 times in 40 s. That took no fault at all, so it is the worse bug.

**Tests.** In `crates/cluster/tests/cluster/slow_nodes.rs`, `a_narrow_line_is_slow_though_waiting_clients_leave_its_peers_as_little_to_send` shows the first fix, and
`a_line_that_was_narrow_before_the_waiting_clients_came_is_slow` the second. `a_narrow_line_that_also_has_more_of_the_load_is_slow` is expected to fail.
`tests/sick_nodes/slow_lines.rs` has the pool on real nodes, and `crates/replication/tests/scenarios/slow_lines.rs` checks the probes.

The passing test on real nodes gives the narrow node eight writes for each peer's seven. It once gave three for two, which is past the rule's three quarters. That load was named within 6 s
in 16 runs of 17, probably because each connection began with one write for each node. In ten longer runs, one was not named in 40 s. With the narrow node's writes first, none of ten was named
in 6 s. So that order is `a_narrow_line_with_more_of_a_pools_writes_is_always_named`, which is expected to fail.
