# One emptied disk stops a partition whose other copy was never filled

Rank 2. Open.

If a disk is emptied before a new cluster has first been healthy, a partition can wait for `force-election`, although one copy has every write. `status` names two nodes as empty or damaged, and the dry run says that writes may be lost. None is, if the third copy's disk is as it was. Let a new cluster become healthy before you use it.

**Found by** [the control plane's simulator](control-simulation.md#the-search-on-040), in seed 73236. A developer (a model) repeated it in the controller's model. It has not been shown on real nodes.

Node 1 was cut off from partition 0's active throughout the founding, so nodes 0 and 2 committed the first branch alone. Node 2's disk was then emptied. Node 0 also restarted, but the model waits without that.

**Cause.** A copy that was never filled answers an election just as a wiped one does, with no branch. `Votes::lost` counts both once the partition has committed, and two lost copies of three make it wait (F4).

The wait [was chosen](elections.md#a-wrong-guess), and the data path's simulator allows it. But [the guarantees](../docs/guarantees.md#what-may-fail) let one disk forget, and ask for a healthy cluster only before the next. So it counts as a bug.

**Options.** Neither was tried.

- Elect the third copy. If both empty copies were really wiped, that loses the writes that only they had, and tells nobody.
- Record in the map which copies have ever been filled. That changes its format, and a copy could not count toward a commit until it is recorded.

**Tests.** `one_wiped_disk_beside_a_copy_that_was_never_filled_needs_no_operator` is expected to fail. `forcing_beside_a_wiped_copy_and_one_that_was_never_filled_loses_nothing` shows the way out. They are in `crates/cluster/tests/cluster/elections.rs`.
