# Elections and the map's way to the nodes

## The problem

A failover needs a Raft leader, and the node that died may have been it. openraft's timer waits out
a lease and then a random timeout, even when the leader's sockets have already closed. Each map change
must also reach up to 48 nodes, and a handover waits for three of them in a row.

## Decisions

Except where numbers are given, the alternatives were reasoned about and not built.

**Our own election timer.** Every node holds a call open at the leader, so a closed connection starts
a pre-vote at once, and silence starts one after 550 ms. The voters try 25 ms apart. A voter that has
heard its leader within 450 ms refuses pre-votes, and the leader steps aside after 900 ms without a
majority. Shortening openraft's lease would also have done it, but the same lease stops writes whenever
acknowledgements are slow. A leader that [keeps stalling](sick-nodes.md#a-stalling-leader) gets less time.

**A feed, not Raft learners.** A learner syncs every entry, and hears only from the leader. Nodes
ask for committed entries with a held call, which any node can serve. A node that is cut off from the
leader alone sends its heartbeats through a peer and follows that peer's feed, so nobody suspects it.
Nodes without a seat run no Raft.

**One file, not a database.** The state is small enough to stay in memory. Changes are appended to
zeroed space, one sync for each batch, and compaction writes a new file.

**Heartbeats on multiples of 100 ms of the wall clock**, so that the leader wakes once for all of them.
Idle CPU of the leader of 8 nodes, in percent of a core, three rounds with the variants side by side:

| Variant | Leader | Mean of all nodes |
|---|---|---|
| Each node on its own timer, 2 tokio workers | 1.31, 1.08, 1.22 | 0.43, 0.41, 0.41 |
| Aligned, 2 workers | 1.02, 0.84, 0.94 | 0.39, 0.36, 0.37 |
| Aligned, 1 worker | 0.75, 0.70, 0.66 | 0.30, 0.30, 0.27 |

## Measurements

`cargo run --release -p braidstream-control --example timing -- NODES 20 PORT` runs the control plane
alone, one process for each node. A leader counts as replaced when another node has committed an entry.
The machine had 32 cores and other work on it (load average 30 to 70). Times are median / worst.

| Nodes | All registered | Commit, until in the asker's map | Leader killed | Leader frozen |
|---|---|---|---|---|
| 3 | 81 ms | 1.2 / 15 ms | 18 / 28 ms | 542 / 567 ms |
| 8 | 61 ms | 2.1 / 16 ms | 22 / 35 ms | 545 / 616 ms |
| 48 | 223 ms | 4.6 / 42 ms | 48 / 77 ms | 565 / 585 ms |
| 8, on 4 cores with 12 busy loops and 2 syncing writers | 150 ms | 5.2 / 25 ms | 43 / 133 ms | 571 / 629 ms |

With 8 whole nodes and no clients, 20 kills of the leader took 22 ms at the median until the next one
acted. The two worst, 115 and 256 ms, came with Raft syncs of 20 to 170 ms: an election needs several
syncs in a row. An earlier run of 6 kills had 392 and 449 ms. The very first run of the tool had a median of 102 ms
and a worst of 3.9 s. Syncs were not logged in either, and the 3.9 s did not come back, so a
stalled disk is only a guess.

## Wrong guesses

- A leader first handed over whenever one write took 500 ms. With slow disks everywhere, that would pass
  the leadership around for ever. It now hands over when it has still not synced an entry 500 ms after
  the others committed it. The first form of that mistook a new leader's first entry for lag, which a
  test with 600 ms syncs caught in 2 of 18 runs; after the fix it passed 300 of 300.
- A removed node could be forgotten, and exit, while it still had a seat. Removing three voters at once
  could have ended the group. The leader now holds that command back until the seat is gone.

## Messages that later versions can extend

Messages were postcard, which has no names, so each new field took a new protocol number and a stop of the whole cluster.
They are now MessagePack with names, and unknown fields are skipped. That makes them several times as long: the pinned
map of one member and one partition takes 737 bytes, against 161. Protobuf would be as short, but needs a second definition of every
type, openraft's too. The Raft file keeps postcard, since released files must open. A test pins the bytes of both.
