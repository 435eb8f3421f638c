# A healthy node whose downlink its clients fill is called slow

Rank 2. Fixed.

A node that took large uploads, as from an import that is run again, lost its actives about every 14 s.

**Found by** a tester (a model). Three nodes had equal lines of 100 Mbit/s. Beside a pool of writers, 16 connections sent one node `SET NX` of 500 kB for keys that existed. It was called slow in 4 of 4 runs.

**Cause.** The rule for [narrow downlinks](new-narrow-downlink-not-named.md) counted only the links' bytes, of which that node received the least.

**Fix.** [Clients' bytes count](new-hot-reads-called-slow.md). We expected that to be all, but the node was still called slow once in 2 of 3 runs. A trace showed the rule for *uplinks* firing: the node had a backlog and sent little,
probably because its full downlink dropped acknowledgements. So that rule now leaves out peers that receive under two thirds of what the node does.
Nobody was then called slow in 9 runs of 40 s, and a narrow downlink was still named in 8 of 8 clusters.

**Cost.** A narrow uplink on a node that receives half as much again as its peers is judged only by its round trip.

**Tests.** `a_line_that_requests_from_clients_fill_is_not_narrow` in `tests/sick_nodes/slow_lines.rs`, and
`a_node_that_sends_little_while_uploads_fill_its_downlink_is_not_slow` in `crates/cluster/tests/cluster/slow_nodes.rs`.
