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

## What is left

Each needs most clocks to be set back, and most nodes to lack the record:

- They crash within 0.2 s and a sync of a step or a start, or after their disks have hung for 2 s. Ending that would make requests wait for this file.
- No backup runs until they have been replaced, have started 32 times, or have seen 16 more steps. Any bounded history has such a case. `a_step_back_is_remembered_however_many_follow` is expected to fail.

The restore is then that of one turn, and never a mix of both.

## Tests

`a_time_just_before_a_power_cut_is_refused_if_it_comes_again` and `a_step_is_seen_by_nodes_that_were_only_cut_off` were expected to fail, and now pass. `seats/backup/src/turns.rs` has three new ones.
