# A first write just as two sides of a takeover meet stops nodes of both

Rank 1. Fixed in 0.6.0, by [stated identity](../recover-command.md).

Writes no longer decide which side stops. The side that `recover --replace` made goes on, and the lineage that it named is fenced.
Shown by `no_write_is_lost_that_the_survivors_take_just_as_they_meet_the_old_site` in `tests/identity/fencing.rs`.

## Until 0.5.0

If survivors take their first write since a takeover within about a second of meeting a side that outranked them until then, some of them can stop as given up although their side goes on. Delete their
`data/raft/given-up` and start them. Or they all stop, and the writes that they acknowledged in that moment are only in their data folders.

**Found by** a developer, a model, from a limit that [the design](../which-side-stops.md) had listed. Survivors that had all moved were reconnected to the old site, and written to up to 0.6 s later.
With three survivors, both sides ended without a Raft leader in 1 run of 36, and in 11 more the winner lost a node.

**Cause.** Each node judges by its own map, at its own moment. A voter could acknowledge the record of the first write, and stop for lack of it before it heard of the commit. The record then
stopped the other side, for a side that had no majority left.

**Fix.** A voter that has logged the record, and has a leader, waits for the commit. One that has decided to stop acknowledges and commits nothing more. So the majority that commits the record
keeps running, unless one of them also loses its leader just then. With 400 ms added to each sync of the survivors' leader, both sides stopped in 2 runs of 20 before, and in none of 28 after.

| Option | Verdict |
|---|---|
| A voter that has logged the record never stops | Built first. If the record was never committed, that node outlived its side, in 2 runs of 20. After a restart it would take the record for true, and could stop the winner. |
| Commit the decision to stop, in order with the record, so that a side stops whole or not at all | Not built. A side whose first write was acknowledged but not yet reported would then stop with it, where now it often loses one node and goes on. |
| The same, and acknowledge no write until the record is committed | Not built. It would close the rest. It puts Raft into the path of a write, and a new command into a rule whose last three fixes each caused a bug. |

**What remains.** A node that meets the other side before the record reaches it stops. That was 5 of 14 runs with three survivors. With five survivors or more, two may stop, and the partitions that they share wait for them.
If most stop first, the other side goes on: in 6 runs of 28 the survivors had by then acknowledged writes, as they had in 6 of 20 before the fix.

**Tests.** In `crates/control/src/tests/rivals.rs`, `a_voter_that_has_logged_the_first_write_does_not_stop_before_the_commit`, and
`no_node_stops_of_a_side_that_takes_its_first_write_just_after_a_meeting`, which is expected to fail.
