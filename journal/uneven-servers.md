# Uneven servers

On [eight virtual servers](where-the-time-goes.md), one with half its cores stolen kept all its actives for 90 s, and others lost all of theirs for "slow disks", again and again.
This entry has the causes, and how one machine now shows them. It changes the rules of [weights](weights.md) and of [room for faults](room-for-faults.md).

**The limit** is that no request is late while the nodes together have room. On those servers, some had 40% of their cores idle and answered in 45 ms, while others took 300.

## The causes

**Every server counted as overloaded from the sale's first seconds.** A queue of 5 ms at 50,000 requests/s is called an overload, and on busy hosts every request waits that long.
In an overload, a node shed only if it waited five times as long as a typical peer, for 10 s. The peers' mean wait was 40 to 70 ms, and the stolen server's usually about twice that.
When it did reach 745 ms, changes queued on its links too. So it was taken for a narrow network, and its weight went to 0 at once. One peer got most of its actives. No weight could rise in an overload, either.

**The slow disks were our own brake.** We looked at three of those verdicts. In each, the brake had been at 40 to 75% for seconds, and the log made about ten commits a second, of 35 to 45 ms each.
The brake rests the log after each commit, so batches waited through many rests. The node took only one rest off its disk's delay.

## On one machine

`scripts/sale` has three new options: `--steal` runs a real-time rival on each node's cores in bursts of 5 to 35 ms, `--racks` names racks, and `--slow-syncs` makes a node's syncs take 300 ms for 2 s in every 20.
The kernel had no `netem`, so the servers' slow network is missing. These are single runs of 4 nodes on 12 cores of a crowded machine, with 512 MiB each.

| Run | What happened |
|---|---|
| `--steal 50,15,15,15` at 240,000 writes/s, on `efac1a78` | The stolen node **kept all 512 actives**, with waits of 70 to 370 ms against 15 to 40. It lost 6.0 s of 45. |
| The same on `121f299e`, whose writes are cheaper | It kept them too, and was late only at the end. It lost 1.0 s. |
| At 290,000, on `121f299e` | It was twice called slow **for its disk, which was memory**, with its brake at 83 and 89%. It lost 9.1 s of 60. |
| The same with a first version of the rules below | It shed after 5 s, and was then three times called slow for its checkpoints. It lost **28.6 s**. |
| `--slow-syncs 1` at 330,000 | Batches waited for up to 1.7 s, and the node's writes stopped. So that verdict is right, and stays. |

The fourth run is worse than the third. A write cost 31 µs in it against 25, so three nodes could not carry that load. That first version also gave actives back quickly to a node whose checkpoints were behind, and the final one does not.

## What was built

| Change | Why | By itself, in the controller's model |
|---|---|---|
| A weight falls for a **lasting wait**: the one that a node had in 20 of the last 30 rounds, if that is 1.6 times a typical peer's. Near the limit the node must also carry less than that peer. | A checkpoint or a chance queue is no part of it, so a small ratio is proof. It replaces two counts of rounds, and the bar of 80% of a share. | Where every request takes 40 ms, two slow machines of eight are relieved, and under 1 s of a later minute is late. |
| In an overload, it must also exceed a typical peer's worst wait, and twice that if it reached 100 ms. | [Below](#an-overload) | Nothing moves for a queue that visits every node. |
| In an overload, full links are no reason for a steep fall, and weights may rise. | The peers cannot take all that a node has. Two servers had stayed at 52% for good. | Each has a test. |
| A node is compared with peers that have not been relieved, if there are two. | Beside four relieved peers the strong ones looked weak, and fell in turn. | Without it, the strong nodes sank to 39 to 63% in one seed. With it, none fell in eight. |
| Actives return at the full pace from a peer that waits 20 ms, and longer than the taker, unless the taker's checkpoints are behind. | On busy hosts no node ever had "room", so a return could take 50 s. | Three quarters are back within 10 s. |
| While the brake is on, the disk answers only for one commit. | A hung disk still shows at once. | The verdict now names checkpoints, and needs 750 ms and not 100. |

None of them was timed alone on real nodes. Together they were, on a 32-core machine, with the versions in turns:

```sh
scripts/sale BINARY --nodes 8 --cores 24 --partitions 4096 --racks a,b,c,a,b,c,a,b \
  --steal 50,15,15,15,15,15,15,15 --rate 560000 --sold-seats 4000000 --memory-limit '2 GiB' \
  --hold-seconds 15..30 --rest 1 --duration 70 --faults kill --at kill=45,return=52
```

| Each run | Lost seconds | p99, ms | The stolen node's actives at the end | The real host withheld, % |
|---|---|---|---|---|
| Before | 4.3, 3.4, 1.5 | 408, 301, 149 | 338, 574, 615 | 4.9, 10.3, 7.3 |
| `58be13f1`, which lacks the second row | 0.75, 0.12, 0.07 | 102, 74, 62 | 103, 74, 107 | 9.0, 4.2, 0.0 |
| `169c1a7b`, the final rules: two runs, on another host, with no pair | 1.8, **31.5** | 122, 10,000 | 311, 619 | 23.4, 35.4 |

In the first two rows the host was kinder to the new version, and the very first run also paid for the first touch of the machine's memory. The fairest pair is 3.4 against 0.75. No answer was wrong.

**So the gain of the final rules is not measured.** Their host took a quarter to a third of every core, beside the rivals. The stolen node shed only after 40 s in one run, and never in the other, where all nodes were late. The second row of the first table may be too cautious.

**Nor did we show that the plain whole sale is unharmed.** It lost 73 s on that host, with 22% withheld, and 75 s on a crowded machine at 32 µs a write. Three nodes cannot carry it in either case. In the first, no weight was seen to fall before the drain. Neither had a pair.

## An overload

Up to 0.7.0, nothing moved while most nodes were overloaded. `7328ef94` made an exception for a much slower node, whose gain had shown only in a model.
**The exception stays.** Those servers count as overloaded all through a sale, so without it nothing could ever relieve one. The runs above did not switch it off alone.

`58be13f1` made it too wide. `chaos sick overload` then failed three runs of three, with 268 to 361 elections, where `121f299e` passed two of two.
Flat out, every node's wait went up and down between 20 and 190 ms. After 20 s one had by chance had the longer waits, and its larger batches made its load look lower.
Hence the second row above. With it, three runs of four had no election, in 35 s on 15 cores.
**The fourth failed with three.** No weight fell in it. Three actives were lent as the trial ended, once only three nodes still counted as overloaded. We did not see whether `121f299e` does that too.

A better test of an overload would be whether the cores are idle, which tells those servers from a cluster that runs flat out. Nodes do not report that, and we did not add it.

## Wrong guesses

- **That the steadier weights had caused this.** `efac1a78` is older, and leaves the stolen node its actives too. We do not know what relieved such a server at `d61ff3ba`.
- **That one slow sync takes a node's actives.** The figure in a verdict is only the last sample of 0.9 s of delays, and those were the brake's.
- That a node is weak if it is not the very busiest. In the model, equal machines near their limit then lowered each other's weights to about 55%.
- That the queue of 5 ms could simply be dropped from the test of an overload. Flat out, the nodes' waits were 25 to 60 ms, much as on those servers.

## What stands in the way

- **The small rack's nodes do not lead fewer partitions**, unless their own waits last. In the runs above they ended with 555 to 625 actives, since they hold a copy of each that the stolen node sheds. In four runs of six, one or both had their actives away after the fill or in the sale.
  A fixed discount would have been wrong on the servers, where one of the two had the quietest host and the shortest waits. Racks of equal size avoid it.
- A node still applies every change of its copies. With half of three cores, its brake came on even with a quarter fewer actives.
- In an overload the busiest node sheds nothing, though a peer may have room.
- A slow verdict still takes all of a node's actives, whether or not its peers can carry them.
