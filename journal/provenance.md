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

- The newest registration covers a process that is drawn in while it runs. It is written without waiting, since a slow disk must not hold up a failover.
  If the map has forgotten it, it is passed over. Otherwise one member's crash loop would fence every node that was away.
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

## What is left

- A plain old disk that has missed a departure, and 16 starts of its own node, is fenced and must be emptied.
- Folders note nothing before cluster version 3, so snapshots from before the upgrade are judged as in 0.7.0.
- The provenance is in the Raft file. A folder that served with snapshots, and then lost just that file, passes for an old disk.
- A process that is drawn in while it runs, and dies within one sync of the first foreign registration, is only rewound.
