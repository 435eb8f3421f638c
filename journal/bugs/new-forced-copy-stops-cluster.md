# A forced copy of one node's disk stops the healthy cluster

Rank 1. Fixed in 0.6.0, by [stated identity](../recover-command.md).

A copy is started with `recover --copy`, which replaces nothing, and so fences nobody.
Shown by `a_forced_copy_that_was_written_to_does_not_stop_a_cluster_that_never_went_down` in `tests/identity/copies.rs`.

## Until 0.5.0

If you run `force-election` on a copy of a node's disk and also write to it, and that machine later reaches the real cluster, the real nodes stop as given up.
[The manual](../../docs/recovery.md#losing-a-site) has the way back. A copy that was only read now stops itself.

**Found by** the tester (a model) who tried to break [telling given-up nodes](new-given-up-never-told.md), which caused it.

**Cause.** A node believed any side that had given it up, if a survivor's id was still a member.

**A fix that was undone** (`5d9eb6f`). Before it stopped, the node called each survivor at the address in its own map, and did not believe the caller if one answered without that takeover.
Another tester (a model) broke it in two ways. The cluster still stopped as soon as the original was restarted. And a real survivor that came back with an empty
disk passed for an original, so the old site went on and sold 64 of 64 seats twice, which is worse than a stop.

**Fix.** A side stops if no client has written to it since its takeover, and the other side has each of its nodes at another address. [The design](../which-side-stops.md) has all the cases.

**Cost.** Survivors that have all moved, and have neither grown nor taken a write, stop if the lost site returns with a leader.

**What remains.** A copy that has been written to cannot be told from a survivor that serves from a restored disk, for which the old site must stop.
`a_survivor_that_serves_from_a_restored_disk_stops_the_old_site` pins that.

**To try.** A cluster whose processes have all run since before the copy was made was not off, as the operator had vouched, so it could win. That needs proof that the original is alive now, which a map that
was paused or cut off does not give. It would also stop a true recovery beside a site that was only cut off.

**Tests.** In `tests/identity/copies.rs`, `a_forced_copy_of_a_node_does_not_stop_the_cluster_of_the_original`, and `a_forced_copy_that_was_written_to_does_not_stop_a_cluster_that_never_went_down`,
which is expected to fail.
