# One busy hash tag gets well nodes called slow in turn

Rank 2. Fixed.

Where one hash tag's large writes filled a node's line, the node was called slow and all its actives moved, again and again.

**Found by** independent testers (models): 13,572 changes of active in 40 s.

**Cause.** Pings waited behind the node's own data, up to a stream window of 4 MiB for each replica. The allowance for a busy node went by requests, and
a few large ones did not count.

**The first fix**, in 0.3.0: a node that sends twice as much as its second busiest peer may have round trips of 140 ms instead of 35. That was enough for
1 Gbit/s, and not for under 500 Mbit/s. It stays, since the bursts of seven links can add up in one uplink. These were rejected:

| Option | Why not |
|---|---|
| Excuse the time that the bytes in flight take at the present rate | That is always the whole round trip, on a sick line too. |
| Excuse any node with a large backlog | A sick node under an ordinary load has one. |
| Never judge the network of a node that sends most | The node with the hot partition could then be nearly cut off, and keep its actives. |
| A separate connection for pings | The queue is in the uplink. |

**The second fix** keeps the queue short: [paced links](../paced-links.md). With the tester's load on lines of 200 Mbit/s, nothing moved in 16 s, the job filled its line,
and bystanders' longest gap was 0.14 s.

That would have hidden a line that really is narrow, since its pings are now quick too. So a node also reports how long changes have queued for most of its links.
That counts against it only if at least two peers send more, and none of those has a third as long a queue. On equal lines nobody sends more than the node whose line is full.

**Cost.** A node that sends far more than its peers keeps its actives while its network is late by 35 to 140 ms. A narrow line is not named while no two
peers send more than it carries, and [nothing else shows](new-narrow-uplink-not-named.md) that theirs are wider. The heartbeat has a field for each fix.

**Tests.** In `tests/sick_nodes/slow_lines.rs`, on real nodes: `a_hot_tag_that_fills_its_links_stays_where_it_is` fails on 0.3.0, and
`a_node_whose_links_carry_less_than_its_peers_do_gives_up_its_actives` guards the other side. `crates/replication/tests/scenarios/slow_lines.rs` has lines from 5 to 200 Mbit/s.
The controller's two expected failures are gone: they fed it the delays of an unpaced link, which it still rightly calls slow.
