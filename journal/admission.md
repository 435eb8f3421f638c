# Admission, and why overload fed itself

**The problem.** Offered three times its rate, a cluster kept a fifth of it. On eight servers, four nodes refused 99% of their requests for minutes, while their shards were 5% busy.
Nothing said why: thirteen reasons to wait lay in four places, and all but a few ended in the same error.

## One list of reasons

`admission::Wait` has every reason, with its deadline and its refusal. `admission::judge` maps a partition's gate and its table's named state to one of them.
`refusals_total` counts them. That counter found the second and the fourth cause below within one run each.

## Four causes

Method: 3 nodes on 3 cores. One client sends 67,000 writes/s throughout, and a quiet one 300. From second 5 to 20 another offers 533,000, on 16 connections a node with 4,096 in flight on each, and resends what is refused.
Flat out, these builds (without LTO) took about 160,000. Each row is one run on a busy machine, and other parts of the node changed between them.

| Cause | How it fed itself | Change |
|---|---|---|
| A narrow window | Each overdue request narrowed its connection's window, down to 16. Refusals passed through that window too, so a pipeline of 4,096 took over 1.5 s, and stayed overdue. | Once the node has refused one, the port itself refuses what has waited 1 s, outside the window, until the connection has caught up. |
| The write budget | Each short write that found no room was evaluated, set aside in a flow of its own, and swept every millisecond. That took the time in which changes would have been applied. | A connection's short writes wait where they are. |
| The port's turn | It read and refused for as long as any connection had a backlog, while a shard's turn is at most 3 ms. | Backlogs share 0.5 ms of a round. Connections that are caught up are all served. |
| Replicas fell behind | Applying had one lane's share, like each kind of request, though a node applies three changes for each that it makes. Hot partitions reached their 4 MiB first, and their writes ended `AMBIGUOUS`. | Committed changes get four shares. |

| Build | Writes/s in each third of the burst | The quiet client's worst p99 | The steady client's p99 is about 20 ms again after |
|---|---|---|---|
| Batches alone | 105,000, 108,000, 81,000 | 65 ms | Over 8 s |
| With the first change | 163,000, 111,000, 52,000, and in another run 128,000, 93,000, 74,000 | 79 ms, and 119 | Over 8 s |
| With the first three | 180,000, 157,000, 78,000 | 57 ms | 5 to 6 s |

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
- Requests that the port refuses are counted only among the error replies.
