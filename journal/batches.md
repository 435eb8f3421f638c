# Cheap work runs in batches

**The problem.** Each request and each group of committed changes was a job: the shard took the table out of its slot, unlocked, read the clock, locked, and counted the table's sizes again.
A connection's requests fall on thousands of partitions, so the slot and the table were out of the cache each time, and the queue of changes had no look-ahead at all.
In a profile of `090d671d` flat out (4 nodes on 4 cores, 13.6 µs a write), the scheduler's own functions had about 15% of the samples, and storing committed items 8%, in chains of three cache misses.

**The limit.** Scheduling that cost nothing would save that 15%, and perfect overlap about half of the 8%. So this alone could reach about 0.8 of the CPU a write, and never the 0.55 that 1.75 times the rate needs.

## Options

| Option | Verdict |
|---|---|
| A queue of whole batches from the port, beside the flows | A prototype used 0.76 of the CPU, and stalled on the varied sale. Rejected on paper: a connection is then in two queues, so order, fairness and deadlines all need a second implementation. |
| One job that takes 32 tables along | Rejected on paper. It needs two passes over the slots, and a slow request would still hold 31 other tables. |
| Apply changes as they arrive, with no queue | Rejected on paper. Nothing would charge that time, and a gate could wait behind it. |
| **Take batches from the same flows and task queues, with the shard locked** | Chosen. A batch stops at the first request that is not plain, and the old way takes that one. Both ways share the code that evaluates and stages. |
| A flag from the port for "cheap" | Not needed. The table looks at the program's first byte, which it has fetched anyway. |

A batch cannot be taken over by a spare thread, so two guards keep it short.
The application names what is cheap: 62 commands whose time follows the length of the request and the reply, and transactions of those, up to 2 KiB.
And each batch is timed. If it took over 0.2 ms plus 25 µs a request, its connections are timed one request at a time for their next 32, which moves a costly one to another lane.
A large reply or a missing block ends the batch, and keeps the usual way.

Applying changes in batches lets one look-ahead serve 32 tables: slots, then tables and tasks, then the staged effects, pages, probes and items.

**A wrong guess** was that the scheduler's cost lay in its logic. Much lay in sizes: an order from the link to a shard was 784 bytes, since one kind of order held a whole table, and every sweep walked a list for each of 4,096 slots.

## Figures

Batches alone (`92497ef5`, before the look-ahead into changes) against their parent, in builds without LTO. Two clusters of 4 nodes shared 4 cores for 10 or 15 s, flat out with 8,192 requests in flight.
Builds kept the machine at a load of 70 to 100, so only the ratios mean anything.

| Workload | CPU a write, over the parent's |
|---|---|
| `on-sale` | 0.86, 0.79 |
| `mostly-reads` | 0.78 |
| `large-values` | 0.81 |
| `plain` | 0.84 |
| `varied-sale` | 1.00, 0.82, 0.94. Both clusters were overloaded, and refused requests. |
| `lua` | 0.88 |
| `counter` | 0.98, 0.86 |
| `many-connections`, which does not pipeline | 0.95 |

A write on an idle cluster had a p50 of 1.47 and 1.48 ms before, and of 1.67 and 1.50 ms after, in runs of 5 s in turns. That is too noisy to show or rule out 5%.

| Later change | Its own gain |
|---|---|
| The look-ahead into changes (`5c712752`) | **None that could be measured:** 1.00, 0.95 and 1.04 on the on-sale. Busy replicas then deferred their changes, so only a third of the copies could gain. It gained nothing once they applied them either, and is [removed](table-misses.md#each-change-by-itself). |
| Small orders, and no walk over all slots (`e340143c`) | Not timed alone. The walk had 0.3 to 1.4% of the samples. |

With all that had changed in the node by `6fed417f`, one such pair gave 0.80 of the CPU of `090d671d`. So the aim of 0.55 is missed by far. None of this was timed on a quiet machine, on 8 nodes, or at a p99 of 20 ms.

## What stands in the way

The profile is flat again. No function of the shard has over about 2%, and the rest is the replicator, applying on three copies, the kernel's sockets, the log and checkpoints.
A table is 736 bytes, and a request fetches all of them. A key is hashed three times on the active: to prefetch, to evaluate and to stage.
