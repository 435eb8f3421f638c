# Times that came twice stay with the nodes

`restore --until` must refuse a time that came twice. It gave the wrong turn [after most nodes had crashed](bugs/new-restarts-hide-a-step-back.md), or if those that saw the step
[were out of the backup's reach](bugs/new-absent-nodes-hide-a-step-back.md). A model did this work.

## The plan that lost

We meant to keep the lag's history in the map, and delete the nodes' own records, which are 390 lines. That assumed that a time comes twice when the lag falls. It seldom does.

| What happens | What the map sees |
|---|---|
| Most clocks go back by under 26 hours | No new lag: cluster time itself goes back. The floor changes only if the step passes it, and it is up to 10 minutes old. |
| They do so with no Raft leader | Nothing, though the nodes serve. |
| They are set back while all nodes are stopped | Nothing, unless it has the time of the stop. |

`a_time_that_came_twice_is_refused_and_the_others_are_not` now asserts the first row. So these were weighed on paper, and none was built:

| Option | Why not |
|---|---|
| The leader records each step that the nodes report | The nodes still need their turns, and it misses the last row, which 0.7.0 caught. |
| After a reboot of most, refuse all up to the floor plus 10 minutes | No backup could finish for that long after each power cut. With no leader, even that is too little. |
| Renew the floor every 5 s | A new map for every node every 5 s, and each larger step would need a leader. |

The map would have had one merit: it outlasts the replacement of every node.

## What was built

- **A running node saves a time that is 7 s ahead**, as a database reserves ids. After a crash the file has every time that it may have served. A clean stop saves the true end.
  This was once rejected, since a quick restart makes the reserve pass for a time that came twice. That is a refusal of at most 7 s after a crash of most nodes, in place of a wrong answer.
- **A new turn is saved within 0.2 s**, where it took 1 s.
- **A node that was out of reach counts** from the earliest turn that it may have been in.
- **Witnesses are counted for each time.** The backup used to pick the one node whose way repeated the middle amount. A reserve could then have outweighed a real step.
- **The backup moves on only once most members have answered.** Otherwise all that saw a step could be missing, and would not be asked again.

No format changes.

## Records that do not reach back

A node keeps 16 turns of each of 32 processes, and a new folder has none. If no backup ran until most nodes had lost the record of a step, `restore` gave the first turn in silence.

| Option | Verdict |
|---|---|
| Sum up the dropped turns by their deepest fall | It needs no operator, but a replaced node's sum is still lost. Not built. |
| Keep that sum in the map | The map misses most steps, as above. Not built. |
| Refuse every earlier moment for good | Replacing the machines between two nightly runs would cost the whole history. |
| **Refuse them until the operator adds `--trust-clocks`** | Chosen. One rule in the backup covers dropped turns, dropped processes, and lost or new folders. The nodes do not change. |

Turns are numbered, so the backup sees whether a node has all of them since the last sighting. Unless most of that time's members do, it marks the moments before as unchecked.
A node with a part of the way also no longer outvotes one that saw a step. Later moments are as after a backup's first run: they mean the last turn of their time.

The backup's head has two more optional fields.

## What is left

**A time that comes again while the machines are off.** Take two runs, in which the power fails at 10:00 and the nodes start at 11:00 by their clocks.

| | Run 1 | Run 2 |
|---|---|---|
| Meanwhile | An hour passes. | The clocks are set back to 9:00, and two hours pass. |
| `--until 9:30` must be | Restored | Refused, since it may mean the second 9:30, when the state was that of 10:00 |

No process runs in between, and a boot resets the monotonic clock, so the disks and all later readings are the same. So `restore` [now asks for `--trust-clocks` in both runs](bugs/l15-time-came-again-while-off.md).

A step in the last 0.2 s and a sync before the power fails, or while most disks hang, is its edge. The nodes have run in the second turn, and have not saved that.
Requests could wait for the file. In run 2 that would refuse the first instant after 9:00, and leave the rest of the hour as it is, so it ends the fault in no run. It was not built, since the members' answers about the time would then wait for disks.

The restore is always that of one turn, and never a mix of both.

## Tests

In `tests/backup/clocks.rs`, the two that begin with `a_time_that_may_have_come_twice` lose the record, and `a_time_that_came_again_while_the_machines_were_off_is_refused` has the power cut. `seats/backup/src/turns.rs` has the votes.
