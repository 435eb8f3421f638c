# Two sides of a cluster both went on

Rank 1. Fixed.

Given-up nodes with two votes of five went on acknowledging holds. And two sites that had each taken over met again, and both went on
selling the same seats for good.

**Found by** an independent tester of the control plane, a model.

## A side that lacks most members

Nothing told a cut-off active that it had been given up, and nothing can. It is now fenced in the data path, where it needs most
members to answer ([the design](../ask-first.md)). Its test is `two_nodes_of_five_serve_only_stale_reads_though_they_have_most_copies`.

## Two sides that gave each other up

**Cause.** A given-up node learns of that by calling a survivor. A side that has given up or removed the survivors never calls them.

**Fix.** The map records each takeover's survivors, and the addresses of those that it gave up. Every node looks at those addresses once a second
(`crates/control/src/rivals.rs`). If a given-up node answers, follows a leader, and has none of the survivors as a member, there are two
clusters. The looker then stops, keeping its data, unless its side is the greater. Otherwise [the other stops](new-given-up-never-told.md).

| Choice | Why |
|---|---|
| Each node decides for itself, and not only the leader | Nodes that the losing side added later are unknown to the winner, and could be a majority. |
| Sides are ranked by the takeover with which they parted ([at first, wrongly, by era](new-word-outranks-cluster.md)) | Counts of members change while the nodes compare, and then both sides could stop. |
| The other side must have a leader | One old machine that is switched on must not stop a working cluster. |
| Removed nodes are not dialed, so a side that only removed the other wins | Otherwise whoever has a removed node's key and address could stop any cluster. Now only a cluster that has given nodes up trusts those nodes that far. |

**Cost.** The losing side's writes since the split, which stay in its data folders. Both sides serve for as long as they are apart, and about
a second more. Each node makes one connection attempt a second to each given-up address, for good. The rank has [changed since](../which-side-stops.md).

**Tests.** In `tests/identity/lost_site.rs`, `of_two_sides_that_gave_each_other_up_one_stops_when_they_meet` and
`nodes_that_took_over_stop_when_they_meet_the_cluster_that_removed_them`. In the control simulator the lost side now sometimes takes over too.
