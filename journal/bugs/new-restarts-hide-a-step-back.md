# Restarts hid a step back from the backup

Rank 1. Partly fixed. The last 5 s before a crash are [now covered too](../repeated-times.md).

If half the nodes restarted before the backup heard of a step back, `restore --until` a time that came twice gave whichever turn the backup had.
So did stopping the cluster, setting its clocks back, and starting it.

**Found by** the model that made [the first fix](new-unnoticed-step-back.md), as its limit.

**Cause.** A node's turns were only in its memory.

**Fix.** Each node saves them in `turns.json`, and gives those of its earlier processes in its status. The backup joins them from the process that it last saw.
Nodes that were down at different times have ways of different lengths. So the way that counts is now the middle one by how much time it repeats, and only then by length.

| Option, not built | Why not |
|---|---|
| Record steps in the map | That needs a leader, and no node sees a step that is made while all are stopped. The map's floor is up to 10 minutes old. |
| Save a time that lies ahead, as a lease | After every quick restart, the rest of the lease would pass for a time that came twice. |
| Serve nothing until the present time is saved | Each read would wait for a sync. |

The file was at first replaced by a rename. It is now written in place, so that `cp` never meets a draft that vanishes.

**Cost.** A small synced file every 5 s, also on an idle node. A stop waits up to 2 s for it.

**What this left.** What most nodes had not saved before they crashed was forgotten. [The lease was built after all](../repeated-times.md), and that entry has what is left.
or have started over 32 times since. `a_time_just_before_a_power_cut_is_refused_if_it_comes_again` is expected to fail.

**Tests.** In `tests/backup/clocks.rs`: `a_time_that_came_twice_is_refused_though_the_nodes_have_restarted` and `a_time_that_came_twice_is_refused_if_the_clocks_were_set_during_a_stop`.
