# The operator's side of lineages: `move`, `recover`, `status`, backups and positions

**Problem.** Ten known issues of 0.5.0 came from guessing whether folders at new addresses were a move, a drill or a recovery. The guess was made three times, in three ways: by the nodes,
by the admin client (do two configs share a founder's address?), and by `backup` (does any node answer where it did at the last run?). The nodes now carry a lineage, and the operator states the intent.
This entry is about the commands and the observers. None of these choices is about speed, so they were settled by cases and not by measurements.

## Who is asked, and what is confirmed

| Question | Option | Verdict |
|---|---|---|
| Who goes on? | Whoever one survivor can reach, as `force-election` did | A node that was slow for 3 s was given up for good, and the nodes had to remember the last dry run to catch that. |
| | The nodes under `--nodes`, all of which must answer | Chosen. A node that dies while the plan is read fails the command. |
| How is it confirmed? | A dry run, and then a second run with a flag | A whole move would need `--accept-data-loss` although it loses nothing, which teaches operators to type it. |
| | A prompt, with `--yes` for scripts, and the flag only if a member is left out or blank | Chosen. After the prompt the command looks for the left-out nodes again, and refuses if the plan has changed. |
| Is the flag needed if every partition keeps two copies? | No | The missing nodes may have gone on alone, or one of the two disks may be old. Earlier dry runs promised too much in both cases. |
| | Yes | Chosen. |
| All members are named, and partitions still wait | Force them | The plan promised no loss. |
| | Fail, and name `force-election` | Chosen. |

## Which answers belong to the cluster

The first guess was that equal lineages are enough for the admin client. They are not: until `recover --copy` has run, a drill has its original's lineage, and `status` or `drain` sent to it would find the original
through a stale entry under `members`. So a survey that starts at a node with an unrecorded address ignores every node that is at its recorded one (`admin/strangers.rs`).

A program that runs for long stays with the lineage that it has seen, and with those that replace it. Otherwise a `backup --follow` whose first seed was in the lost site would go back to that site when it returned.

## Backups and positions

The lineage is in the position, and a backup's head holds a position. So there is one check, and `refuse_a_copy`, its wait of 60 s and the head's addresses are gone.

| Choice | Why |
|---|---|
| The lineage is inside the position's `format`, and is not a new field | The library lets a program save a position in any serde format. A new field would break those that have no field names. |
| A position takes a lineage with its first batch, and not when it sees the map | A cluster that passes the check but is then refused for its history would otherwise lock the real one out. The addresses had that bug once. |
| Nodes that are all fenced or waiting give an ordinary error, and not "another cluster" | A running follower must outlast a moment in which it reaches only the old site. |

**Positions from before 0.6.0** have no lineage. At first they followed the first upgraded cluster that continued their history. But a drill that ran before the upgrade,
and was upgraded too, could then take over the backup, which 0.5.0 had mostly refused. Now the operator states the lineage once, with `--lineage`.
A backup needs no flag if a node is where it last saw that node, so a backup service survives an ordinary upgrade. `tail` never recorded addresses, and always asks. `tests/backup/fixture.rs` has both cases.

**A wrong guess.** It seemed that an observer needs nothing more to follow a `--replace`, since the epochs jump and the elections count as forced. But two rival recoveries jump to the same epochs.
A backup that had followed the mistaken side then refused the one that the operator chose. Now an observer that enters a lineage first starts again every partition in which it is at or past that lineage's first epoch.
Starting all of them again would be simpler, but would copy the whole cluster after each planned move. `observers_of_the_losing_side_go_on_with_the_winner` and the test after it failed before this.

## What the tests on real processes found

They were written from the design before the nodes' side existed, and 95 of 100 passed at the first run. Two of the five were the tests' own mistakes. The other three showed two faults, both fixed:

- A node that had been removed, and was then recovered alone, sold for ever beside the real cluster. The cluster rightly ignores a removed node's key, so nothing fenced either. Such a node now fences itself.
- A node that came back to its old address after a `move` said so in its log, but not in `status --json` or the metrics.

The first fixture of a drill from 0.3.0 proved nothing, because 0.5.0 refused it too: it worked out the missing dates by replaying the short Raft log. With the original's log compacted, 0.5.0 takes the drill's node in as a voter.

## In detail

This describes commit `121f299e`.

### What `recover` checks

`recover` asks each node under `--nodes` itself, prints its plan, and changes nothing unless you answer `yes`. Scripts can give `--yes`.
It needs `--accept-data-loss` only if the plan leaves out a member, or names one with an empty data folder.
It trusts you that the folders are current: it cannot know of writes that were made after they were copied.

| It refuses when | What to do |
|---|---|
| A named node does not answer | Start it, or leave it out. |
| A named node has a Raft leader | That cluster is alive. Use `move`, `rebalance` or `force-election`. |
| `--replace` does not name the lineage of a named node | Check the address. If you do mean to end both lineages, name both: `--replace 7f3a,c01d`. |
| With `--replace`, a member that is left out still answers, or a moved one answers at its old address | Stop it, or name it. Anything that answers there counts, even a proxy, but a fenced node does not. So run the command on a machine that can reach the old addresses. |
| With `--replace`, a named node has heard of a move or removal that the named folders lack | They may be old snapshots beside a live cluster: switch them off. If that cluster has no leader, name its nodes too. If it has since been lost for good, restart the named nodes. |
| With `--replace`, a named node is fenced for having served with old snapshots | Leave it out, or empty its `data`. If no other data is left, use `--copy`. |
| With `--replace`, another process answers at the address in a named node's config | The named node is a clone. Give it addresses of its own. |
| With `--copy`, a named node is at its recorded address | That may be the original. Give the copy addresses of its own. |

If `recover` is interrupted, in a drill too:

1. Run the same command again.
2. If it says that the nodes have a leader, the recovery was done. Use [`force-election`](../docs/recovery.md#waiting-partitions) for any partitions that still wait.
3. If `status` shows a new lineage but no leader, run `recover --replace` with that new lineage.
