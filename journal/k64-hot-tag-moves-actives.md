# One busy hash tag gets well nodes called slow in turn

Rank 2. Partly fixed.

Where one hash tag's large writes fill a line of under about 500 Mbit/s, its active is still called slow, and all that node's actives move, again and again.
On 1 Gbit/s nothing moves any more.

**Found by** independent testers (models): 13,572 changes of active in 40 s.

**Cause.** Pings wait behind the node's own data, up to a stream window of 4 MiB for each replica. The allowance for a busy node went by requests, and
a few large ones did not count.

**Fix.** A node reports the bytes that it has sent. One that sends twice as much as its second busiest peer, and 128 KiB between two reports, may have round trips of
140 ms instead of 35. On real nodes with lines of 1 Gbit/s, changes of active fell from 11,604 in 40 s to none, in one run each.

Two windows take 140 ms at 480 Mbit/s, which is where the figure above comes from. It was not measured. These were rejected:

| Option | Why not |
|---|---|
| Excuse the time that the bytes in flight take at the present rate | That is always the whole round trip, on a sick line too. |
| Excuse any node with a large backlog | A sick node under an ordinary load has one. |
| Never judge the network of a node that sends most | The node with the hot partition could then be nearly cut off, and keep its actives. |

**What would end it.** Keep the queue short, by sizing the windows from the shortest round trip seen, as LEDBAT does. A separate connection for pings does not
help where the queue is in the uplink.

**Cost.** Such a node keeps its actives while its network is late by 35 to 140 ms. The heartbeat has one more field.

**Tests.** In `crates/cluster/tests/cluster/slow_nodes.rs`: `a_node_whose_pings_wait_behind_its_own_bulk_is_not_slow_unless_it_is_stuck` fails without the fix, and
`a_hot_tag_that_fills_a_line_of_200_mbit_moves_nothing` is expected to fail. They give the controller the delays that such a line would cause.
