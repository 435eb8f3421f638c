# A hot key's readers get a healthy node called slow

Rank 2. Fixed by [weights](../weights.md), which replaced these rules and their tests. The rest describes 0.5.0.

When many readers of a large value begin to fill a node's uplink, the node may be called slow, and lose its actives for a while. That happened once in 7 runs.

**Found by** a tester (a model). Three nodes had equal lines of 100 Mbit/s. Beside a pool of writers, 16 connections read one value of 500 kB. Its node was called slow in 7 of 7 runs, often repeatedly.

**Cause.** The rule for [narrow uplinks](new-narrow-uplink-not-named.md) counted only the links' bytes. Replies took most of the line, so the node had a backlog while it seemed to send little.

**Fix.** The client port counts its bytes, and the node adds them to what it reports as sent and received. In 7 runs of 40 s the node was then called slow once, 2.4 s after the readers began. Narrow uplinks were still named, after 1.5 to 6.8 s on a busy machine.

**Cost.** The node cannot tell whether clients use the links' line. If they have another, their bytes can hide a narrow one.
They also made two peers seem faster than a node that its own writes filled, so they [now have figures of their own](new-peers-readers-get-node-called-slow.md). Other programs' traffic still looks like a narrow line, and so does that of an application's own port without `ClientPort::traffic`.

**What is left.** A reply counts when its socket takes it, not when the line carries it, and the rule looks at the latest 100 ms. A trace showed it firing in about one sample of 18. We think, and have not shown,
that the sockets' first fill makes such samples last for a second. The mean of the last second should mend that, and was not tried.
`a_line_that_is_full_of_replies_that_were_counted_earlier_is_not_slow` in `crates/cluster/tests/cluster/slow_nodes.rs` is expected to fail.

**Test.** `a_line_that_replies_to_clients_fill_is_not_narrow` in `tests/sick_nodes/slow_lines.rs`. Without the fix it failed in 3 of 6 runs on a busy machine, where a late ping can name the node first, which it lets pass.
