# Longer cycles for clients that do not wait

## The problem

A busy worker [spaces its cycles](workers.md#the-spacing-by-itself) by up to 0.4 ms, so that a turn carries more writes. That left two costs.

- **At 350,000 writes/s the links and the port still cost twice what they do flat out.** Their own code is flat, and [has been tuned](link-cpu.md). The rest is paid for each turn: sends, wake-ups and syncs.
- **At 220,000 the spacing never began,** since too few replies wait at a time. A write then [cost 46 µs](real-holds.md).

It could not simply be raised. A program that keeps 500 requests open at a node looks exactly like the sale, whose buyers have as many open. But its rate is those 500 divided by the latency.

## What a longer cycle buys

A trial build read its settings from a file, which changed every 2 s of one sale. It had no link-time optimisation, and the machine was busy with builds.
Three nodes of three cores took 240,000 writes/s. Each row is the median of five seconds.

| Cycle | Also | Workers, µs a write | The log | p50 / p99, ms |
|---|---|---|---|---|
| 0.4 ms | | 19.3 | 1.2 | 4.5 / 8.3 |
| **0.8 ms** | One journal batch in a cycle | 15.9 | 0.8 | 7.1 / 11.3 |
| | And rounds that ride | 17.0 | 0.8 | 7.0 / 10.4 |
| | And one beat | 19.1 | 0.8 | 6.8 / 11.1 |
| | The same, with two batches | 19.1 | 0.8 | 6.1 / 9.8 |

With two cores a node and 150,000 writes/s, cycles of 0.4, 1 and 2 ms cost 26.6, 20.9 and 20.9 µs, at medians of 5, 9 and 15 ms. The longer two had one journal batch in a cycle, and the longest the other ideas too.

The other three ideas were to cut the eight cycles that a write meets. "Try one beat, riding rounds and longer cycles" has them, and none was kept.

- **One beat.** Only the links' worker rests by a timer, and wakes the others once it has given them work. It saved a third of a millisecond, for a third more wake-ups. We infer that a write waits mostly for turns to end, and not for them to begin.
- **Rounds that ride.** A question about the time leaves with every cycle's changes, without waiting for the last round or for the shard. The gain was within the noise.
- **One journal batch in a cycle** saves 0.3 µs on two cores, and delays every acknowledgement by a part of a cycle. A longer cycle buys more for that time.

## Telling the two kinds of client apart

| Option | Why not |
|---|---|
| By the replies that wait, as before | Both have as many. |
| By requests that arrive behind unanswered ones | A library that shares one connection among its callers does that too. |
| A setting | Nobody knows it, and a node has both kinds at different times. |
| **Try the other pace, and compare the rates** | Chosen. |

Every 3 s a node counts its replies for 200 ms, changes its pace, and counts for 50 ms more. If the slower pace keeps 95% of the rate in two trials, its cycles grow with the writes past 20,000 a second, to 0.8 ms at 60,000.
Otherwise the old rule stands alone. All nodes try at once, by the wall clock, since one alone would slow a client of the whole cluster too little to notice. A wrong clock only spoils the trial.

| Three nodes of three cores, each second of one run | Turns of the links a second | CPU a write, µs | p50, ms |
|---|---|---|---|
| 150,000 writes/s offered: the first 6 s | 15,000 to 18,000 | 42 to 44 | 1.5 |
| From then on, with cycles of 0.36 ms | 2,000 to 5,000 | 26 to 33 | 3.5 to 4 |
| Flat out, with 128 requests open at a node | 11,000 to 17,000 throughout | 35 to 46 | |

That build's cycles grew more slowly, and would now be 0.6 ms there. With 384 open, the start took 228,500 writes/s and this 229,100, in single runs.

**Replicas count too.** A drained or returning node answers no client, so it had no pace at all, and took a turn and a sync for nearly every packet. Half of the changes that a node copies now count as its writes, if that is more.
One of five nodes was drained at 200,000 writes/s. It took 6,700 to 9,100 turns a second and 64 to 76% of a core before, and 2,300 and 42 to 61% after. These are single runs, and other changes to the tables lay between them.

**Only with latency to spare.** On a quiet machine, eight nodes on 16 cores at 700,000 writes/s then had a p99 of 26.5 to 35.3 ms, against 23.8 to 25.3 for 0.8.0, and used only 3% less CPU. Their median had been 9.6 ms already, so their batches were large.
That build had other changes too, and a returning node was slower to catch up in it. So the longer cycles now shrink to nothing within 2 s while requests typically wait over 8 ms, or a copy catches up, and grow back within 4 s. Copied changes alone give 0.4 ms at most.

**The costs.** An open load of over 20,000 writes/s a node has a median that is 2 to 3 ms higher. Clients that wait are slowed for 2% of the time, and for up to 6 s after such a load has ended in theirs.

## What stands in the way

The aim was to halve the links, the port and the log. Longer cycles take off a fifth to a third. This profile has call graphs, of the trial build at 240,000 writes/s with cycles of 0.8 ms, and 19 µs a write.

| Share of all the nodes' CPU, % | In all | In the kernel | The largest parts |
|---|---|---|---|
| Links | 23 | 4 | Sending 2.1, waking the log 1.4; reading frames 3.2, checking their changes 1.6 |
| Port | 14 | 4 | Sending 3.2; no function of its own has over 1.2 |
| Log | 5 | 4 | Writing to files in memory 2.7 |

So all their system calls are an eighth of a write, and the rest is flat. A send costs about 11 µs here, with the receiver's TCP and its wake-up.

## Twice the cores

Eight nodes had taken only 1.25 times the rate on 16 cores that they took on 8, on an otherwise idle machine. With all the machine's other cores busy compiling, they took **1.94 times**: 868,000 against 447,000, in single runs of 14 s.
A write cost 17.3 and 17.5 µs, and the nodes used 15.0 and 7.8 cores. So no lock or stage limits them. We infer that these virtual cores share real ones, and that 8 of an idle machine's 32 each have one to themselves.
That agrees with [24 nodes that share nothing](workers.md#the-limit), which took 2.1 times the rate of 8.

## Wrong guess

That latency followed the settings at once. The first harness counted seconds from before the load began, so each setting got the next one's latency, and 2 ms looked as quick as 0.4.
