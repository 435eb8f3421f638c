# Many nodes: sharing the rounds that ask the time

## The problem

On 48 machines, a tenth of the load cost nearly as much as all of it. The cost followed the packets, and nobody had counted them.

We captured 1.2 s of all links of many nodes on one machine, and gave each packet to the first of these reasons that it carried.
The load was `scripts/sale --shape minute --faults none --rate 4000`, in builds without link-time optimisation. Each column is one run, on cores that the nodes filled or nearly so.

| Packets a second, from one node | 24 nodes on 6 cores: before | Shared | 48 on 11: before | Shared |
|---|---|---|---|---|
| Changes and acknowledgements | 578 | 639 | 302 | 307 |
| **The time** | **2,789** | **1,235** | **2,926** | **688** |
| Marks, pings, pongs and commit notices | 400 | 551 | 829 | 968 |
| Bare TCP acknowledgements | 546 | 511 | 762 | 641 |
| Median latency, ms | 14.3 | 8.3 | 22.1 | 16.8 |

The columns before understate the cost, since full cores made their batches grow. Raft and heartbeats take 33 packets a second.

The suspect was a round to all peers, but those are rare. An ordinary round goes to a majority and a spare, and the next one begins as soon as it is answered.
So among 48 nodes a request costs up to 50 packets, beside the 4 of its write.

## Options

The figures are counted, and not measured, for 48 nodes that take 1,500 writes/s each.

| Option | A node's packets for the time | Why not |
|---|---|---|
| As it was | 25,000, which is a send on every link in every period | |
| Rounds 10 ms apart | 5,000 | It adds 5 ms to the median, and a few clients that await their replies would get a third of their rate. |
| Ask those who ask, so that questions travel with answers | The same | An answer that waits for the next question adds as much delay as spacing does, for the same saving. |
| A few members keep the time | A few hundred | It gives up rule T2. |
| **Two collectors** | About 2,500 | Chosen. It adds a round trip. |

## The design

A node asks two members to collect. Each begins a round of its own afterwards, which serves all who have asked meanwhile, and passes on every member's answer.
Those clocks were read between the question and the answer's arrival, which is all that a reading ever claimed. So nothing that decides by them has changed.

- **A dead or slow collector delays nobody,** since the other answers. If both are silent the round is late, and goes to all, as when two of a majority were.
- **The members take turns of 25 ms by cluster time.** Fixed collectors would each carry more than any node did before. Only those within 4 ms count, so each region has its own.
- **Rounds are shared only where that saves packets:** eight peers keep asking, and eight questions would each need a packet. So a quiet cluster, one of under 14 nodes, and one whose links all carry changes ask directly.
- **Any doubt goes to all members directly,** as do the routine rounds, and all rounds while a clock is a guess.
- **Rule T4 holds at both ends.** A collector tells nobody who lacks its last forced election, and the asker drops the answers of members that lack its own.
- **A question belongs to its link.** The first draft kept it by node. A restarted process counts its rounds anew, and could have taken old answers for new.

## Costs

A read or a refusal that went through collectors is confirmed by a ping (rule W6), since no copy has answered on its link. That is one more round trip.
The simulator shares rounds in a third of its seeds, at any size. Its check that most members were heard since a request was sent now follows their word through the collector.
It passed 3,000 seeds about clocks, 240 of large clusters and 90 of freezes. Each of rule T5's four mutations fails its test. One did not at first: a round that began a millisecond too early still read its clocks after the request.

Twenty real nodes took 4,000 writes/s while one was killed, and again while one was frozen. No answer was wrong. In the second after the freeze, the other nodes' writes had a p99 of 10.4 ms, as before it.

## The other packets

- **Marks and commit notices go along with other frames.** A mark is made twice in its interval, and every other one waits for a frame. None is later than before. Up to four notices leave early if a frame does.
  That cut a node's packets for them from 337 to 118 a second among 24 nodes, and from 521 to 337 among 48, where most links were idle.
  It applies from eight links on. At first it did at any size, and two scenarios of three simulated nodes failed: a narrow downlink kept one active, and a node short of CPU lost its weight after 3.4 s and refused 63 writes.
  We infer that those verdicts depend on the seed's timing, which the new frames had shifted. That was not traced, and small clusters have no packets to spare this way.
- **A large cluster reviews its readings once for a round,** and not for each step's answers, unless one is odd or follows a round to all. Reviews were 11% of the profile of 48 nodes.
- **Pings were left alone.** Each needs a pong at once, so sending one early with a frame saves half a packet.
- **Late replies lengthen the send period further on a large cluster.** It is an eighth of the replies' wait, and stopped at 2 ms, which is 23,500 packets a second on 47 links. It now stops at 2 ms for each 16 links.
  That changes nothing until replies wait 16 ms. It rests on [an earlier run on 48 servers](pacing.md), and was not measured again.
