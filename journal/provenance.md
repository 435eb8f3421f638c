# Telling an old disk from one that has run with snapshots (rule N3)

## The problem

Nodes A and B are moved. Their old snapshots start at the addresses that they left, out of the cluster's reach, and member C gets back an old disk. The three serve.
C then restarts in the real cluster. It passed for a plain old disk, although its copies had that side's sales, in epochs that the real cluster had used too.
Terms, ballots, epochs and incarnations are all counted, so both sides draw the same ones. Only random numbers tell them apart.

## Options

| Option | Why, or why not |
|---|---|
| The map draws each branch's tag, and a foreign tag makes a copy lost | Not built. The map needs the tag of every epoch since the last established one, for each partition. And it guards only the copies: C's Raft log has foreign entries under the real cluster's ballots, which gave two maps of one version in the simulator. |
| Fence each folder that has missed a departure, and is not that of its node's last process | Three lines. But every plain old disk that missed a move would need an operator. |
| The map remembers every registration | It grows with each restart, and every handshake would carry it. |
| It remembers each member's last 16, and an older folder is fenced | Chosen. It takes at most 15 bytes a registration. |

No side serves before its processes have registered, each with a random token. So a folder notes its **provenance**: its own registration, synced before it serves, and the newest of any member.
A folder that has missed a departure is of the cluster's past, so the cluster must know both. If it does not, the folder is fenced.

- The newest registration covers a process that is drawn in while it runs. [At first](#three-ways-past-it) it was written without waiting, and passed over once the map had forgotten it.
- The handshake checks this, and so does the process itself before it serves, in case a peer that was behind has admitted it.

## The wrong guess: that this was enough

The control simulator had no story with snapshots, so one was added. It failed in at least 40 of its first 300 seeds, in which C had voted with the snapshots, and was killed before it registered:

| What C brought | Result |
|---|---|
| A later log | It was refused until an operator emptied it. That was most of them. |
| The snapshots' runs (F5) | They outbid both real voters, and no leader was elected again. |
| Entries under a ballot that the real cluster had also drawn | Raft took them for its own, and two maps had one version. That was one of the 40. |

Nothing shows whether such runs and entries are foreign, since a real process can also die before it registers. To fence would call the operator for an ordinary double crash.
Compacting the log at each departure would only narrow it, since the foreign log can be the longer.

So the Raft file notes where its log ended when it first heard of a run that no registration has followed. If it then turns out to have missed a departure, the node **rewinds**:
it drops those entries and all runs, and counts as an old disk. That costs no safety. The departure is committed without this disk, and its holders have all that came before it.
The earlier entries stay, so the folder still has a map for `recover`.

With that, 800 seeds passed. In 209 the member was fenced, and in 591 it caught up by itself.
Of 2,000 more, five failed in the story itself, which had not expected a `recover` during the founding's storm. They pass now.

## Three ways past it

Two were known, and had expected-failure tests. We found the third in reading, while fixing those.

| A member that had served with snapshots passed for an old disk if | Now |
|---|---|
| It lost its Raft file, which alone had the provenance | The data's label has it too, as a second frame that 0.7.0 skips. A start takes the later of the two. Data with neither file was already refused. |
| It was drawn in while it ran, and died within one sync of the first foreign registration | The data path gets a map with a new registration only once the disk has noted that. |
| It was drawn in while it ran, and the snapshot's real node had since started 16 times, or once and then been removed | A forgotten registration counts as foreign. The 16 removed nodes that started last keep all of theirs. |

For the second, these were weighed on paper:

| Option | Verdict |
|---|---|
| Refuse the new process's link until the sync | Of five members, a second that was drawn in can pass its work on. |
| Hold the log's next write until the sync | Every node's writes would stall at each restart of a peer, and snapshots reach the disk by another way. |
| **Hold the map** | Chosen. Writes go on under the old map, and nothing of the new one can reach the disk first. |

A registration now reaches each data path three syncs later. A failover has no registration, so it waits only if it comes just behind one.
Fencing every folder with data and no Raft file was not built: one bad sector in that file would need an operator.

The first version only refused a folder that had lost its Raft file, for ever. A fence was set only on a node that had a Raft log, and kept only there.
With the changes, the control simulator passed 6,000 new seeds, and 1,500 with snapshots. It has no data beside the Raft file, so only the tests in `moves.rs` and `old_hosts.rs` cover the label.

## What is left

No wrong answer is known, for folders of this release. These cost time:

- A plain old disk is fenced, and must be emptied, if it has missed a departure and 16 starts of its own node, or of the member that had started last. Only an operator makes a departure.
- A node whose disk hangs keeps its map from the next registration on, until the disk returns. After a second it counts as cut off. At first it did not, and [honoured a deleted user](checks-of-0.8.0.md#a-review-before-the-release).

Folders note nothing before cluster version 3, so snapshots from before the upgrade are judged as in 0.7.0. That is a [limit](older-programs.md#what-this-release-cannot-do-for-them).
