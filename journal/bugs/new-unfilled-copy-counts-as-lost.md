# One emptied disk stops a partition whose other copy was never filled

Rank 2. Fixed: see [the fix](#the-fix). The rest describes the bug as it was.

If a disk is emptied before a new cluster has first been healthy, a partition can wait for `force-election`, although one copy has every write. `status` names two nodes as empty or damaged, and the dry run says that writes may be lost. None is, if the third copy's disk is as it was. Let a new cluster become healthy before you use it.

**Found by** [the control plane's simulator](../control-simulation.md#the-search-on-040), in seed 73236, and [again](../control-simulation.md#the-long-search) in seed 63874 with lineages. A developer (a model) repeated it in the controller's model. It has not been shown on real nodes.

Node 1 was cut off from partition 0's active throughout the founding, so nodes 0 and 2 committed the first branch alone. Node 2's disk was then emptied. Node 0 also restarted, but the model waits without that.

**Cause.** A copy that was never filled answers an election just as a wiped one does, with no branch. `Votes::lost` counts both once the partition has committed, and two lost copies of three make it wait (F4).

The wait [was chosen](../elections.md#a-wrong-guess), and the data path's simulator allows it. But [the guarantees](../../docs/guarantees.md#what-may-fail) let one disk forget, and ask for a healthy cluster only before the next. So it counts as a bug.

**Why no election rule can fix it.** Take two histories of a partition with the active A and the replicas B and C, in its first epoch.

| | One disk forgets | Two disks forget |
|---|---|---|
| Up to record n | A and C commit. B gets nothing. | All three have the records. |
| Then | C falls behind, and nothing more commits. | C falls behind. A and B commit record n + 1, and the client is answered. |
| Then | A is emptied. A and B restart. | A and B are emptied, and restart. |
| The answers | A and B have no branch. C is at n. | The same |
| To elect C | Loses nothing | Loses an acknowledged write |

1. The map is the same in both. It records that the epoch committed, but not on which copies, and all three count from the first election on.
2. The answers are the same. C has synced the same records, and B's copy is empty either way.
3. The active's reports name the copies that are in step, but prove nothing of the others. B can be filled and acknowledge a write after the last report, and a new Raft leader has no reports.

So a rule that elects C in the first history elects it in the second. The second is outside the promise of one disk at a time, but F4 promises a wait there, and not a silent loss. The same holds if B and C are the empty ones and A has restarted: a commit needs any two syncs, so A may lack a write that B and C had.

**Options.** Each needs more evidence than the election has, or covers only a part. None was tried.

| Option | Judgement, from the code alone |
|---|---|
| Record in the map which copies have ever been filled | It changes the map's format. A copy could not count toward a commit until it is recorded. |
| Publish the first epoch with one copy excluded, and readmit it once it is filled | The format has room for that (F7). But the first commit would depend on one chosen replica, and F4 would have to overlook an empty copy that was never readmitted. The map does not tell that from one that was excluded later. |
| Have B say that its disk is the one that it was founded with | An older state of that disk says so too (F3). |
| Elect the third copy if it was the last active and has not restarted | It has every record of its epoch, so that seems safe. It adds a case to F4, and covers neither the table's history nor seed 73236. |

## The fix

All those options try to tell the two histories apart. It is simpler to rule the first one out: a new partition serves nothing until the map
knows that all its copies exist (F8). A founding needs every founder anyway.

The map already marks the last epoch that committed, and `Votes::lost` counts no empty copy before the first mark. So the controller now
makes that first mark only when every copy is in step, and a node keeps the partition's gate closed until then. Both halves are needed.
With only the later mark, two disks that forget before it would lose writes in silence.

The first idea was a new flag that the founding sets. But a node that replays an old log would set it, and one that loads an old snapshot would not.
The existing mark needs no new format, and an older cluster's partitions all have it.

- The end of a move also makes the mark, so a new partition enters the joint phase only with all its future copies in step. That is how a lost founder is replaced.
- A forced election or a recovery opens the partition, since the operator has chosen to go on without some copies.

**Cost.** A new partition opens one map entry later. If a founder dies between a partition's first election and that entry, the partition waits for its return or removal, and `status` says so.

**Tests.** Seed 63874 of the control plane's simulator failed at 37e1bfa, and passed with only this change. `one_wiped_disk_beside_a_copy_that_was_never_filled_needs_no_operator` was expected to fail, and passes.
The data path's simulator and the controller's model used to force such elections. Both now fail if one is needed.
