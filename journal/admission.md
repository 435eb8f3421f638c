# Admission, and why overload fed itself

[A later design](overload.md) replaced the first change below.

**The problem.** Offered three times its rate, a cluster kept a fifth of it. On eight servers, four nodes refused 99% of their requests for minutes, while their shards were 5% busy.
Nothing said why: thirteen reasons to wait lay in four places, and all but a few ended in the same error.

## One list of reasons

`admission::Wait` has every reason, with its deadline and its refusal. `admission::judge` maps a partition's gate and its table's named state to one of them.
`refusals_total` counts them. That counter found the second and the fourth cause below within one run each.

## Four causes

Method: 3 nodes on 3 cores. One client sends 67,000 writes/s throughout, and a quiet one 300. From second 5 to 20 another offers 533,000, on 16 connections a node with 4,096 in flight on each, and resends what is refused.
Flat out, these builds (without LTO) took 130,000 to 200,000 as the machine's load changed, so this is three to four and a half times their rate. Each row is one run on a busy machine, and other parts of the node changed between them.

| Cause | How it fed itself | Change |
|---|---|---|
| A narrow window | Each overdue request narrowed its connection's window, down to 16. Refusals passed through that window too, so a pipeline of 4,096 took over 1.5 s, and stayed overdue. That fits the 41,000 refusals a second on those servers, but no small run was as bad. | Once the node has refused one, the port itself refuses what has waited 1 s, outside the window, until the connection has caught up. |
| The write budget | Each short write that found no room was evaluated, set aside in a flow of its own, and swept every millisecond. That took the time in which changes would have been applied. | A connection's short writes wait where they are. |
| The port's turn | It read and refused for as long as any connection had a backlog, while a shard's turn is at most 3 ms. | Backlogs share 0.5 ms of a round. Connections that are caught up are all served. |
| Replicas fell behind | Applying had one lane's share, like each kind of request, though a node applies three changes for each that it makes. Hot partitions reached their 4 MiB first, and their writes ended `AMBIGUOUS`. | Committed changes get four shares, and a table that is behind takes up to 128 KiB in its turn. |

| Build | Writes/s in each third of the burst | The quiet client's worst p99 | The steady client's p99 is about 20 ms again after |
|---|---|---|---|
| Batches alone | 105,000, 108,000, 81,000 | 65 ms | Over 8 s |
| With the first change | 163,000, 111,000, 52,000, and in another run 128,000, 93,000, 74,000 | 79 ms, and 119 | Over 8 s |
| With the first three | 180,000, 157,000, 78,000, and 205,000, 112,000, 84,000 | 57 ms, and 58 | 5 to 6 s, and over 8 s |
| With all four | 131,000, 94,000, 81,000, and 117,000, 106,000, 130,000 | 70 ms, and 76 | Over 8 s: 35 ms then, and 1.5 s in the other run |
| And a third of each round for backlogs, in place of 0.5 ms. It was reverted. | 116,000, 98,000, 89,000, and 110,000, 96,000, 87,000 | 81 ms, and 73 | Over 8 s |

**So the aim of 80% is met only in some runs, and the recovery in 5 s is missed.** The differences in the total are within this machine's noise.
What did change is who is refused. With all four, the steady client got no error during the burst, in both runs, where every earlier build refused it thousands of times a second.
No write ended `AMBIGUOUS`, and nearly all of the shards' refusals were for `turn`, which is a plain lack of CPU.

With `plain`, whose requests do not go stale, and pipelines of 1,024, the same burst got 371,000, 237,000 and 235,000 writes/s. The steady client had no error, and was under 20 ms after 2 s.

A closed loop of 393,216 requests in flight, on 32 connections a node, kept its rate before and after, also through 4 s in which the nodes were stopped 85% of the time.
It now gets more refusals: about 80,000 a second after those stops, against 50,000.

**A wrong guess** was that the window was the whole story. Mending it alone only moved the collapse: the port now refused 150,000 requests a second, in time that the shard needed.

The last third is partly the load's own doing. Its backlog is then 10 s old and holds last 5 to 10 s, so many confirmations are rightly refused, and count as no write. Expiry and the first checkpoint begin then too.

## Options that were not built

| Option | Why not |
|---|---|
| Refuse after about 100 ms of standing queue, as CoDel does | A loader with a deep pipeline would get errors where it now only waits, and libraries raise `UNAVAILABLE`. A client that resends makes each refusal pure waste. |
| Let the port refuse any request that is 1 s old | A pipeline that waits out a failover would lose half a second of its time. |
| Remove the window | It keeps a crowd of slow scripts from taking the places of other clients ([noisy-clients](noisy-clients.md)). |
| One fair byte window, in place of the budget's reserve, shares and size classes | Judged on paper only. An equal share among 10,000 buyers is less than one hold, so it needs a floor. A floor of 16 KiB lets 1,000 loaders queue 16 MB on a slow line, so it needs a size class. The budget moved into the module with its rules unchanged. |

## What is left

- A refusal takes along all that its connection has sent to that partition (rule W9), so fresh requests are refused with old ones.
- A client with a pipeline of over 32 shares a lane with those who overload the node, and is refused with them.
- The port starts only about 50,000 requests a second from backlogs while rounds take 10 ms. A deeper backlog stays late, and is mostly refused, though the node is busy.
- Requests that the port refuses are counted only among the error replies.
