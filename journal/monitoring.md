# Measuring without slowing the writes

`status` could say that a node was slow, but not which client, partition or key made it so, and the only latency in the
metrics was a mean sync time. The budget for all of that was about 1% of the write path.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Request times | One record for each turn of a connection, from the clock readings that the loop has. Every request counts. | A reading for each request costs a fifth of parsing it. Timing one request at a time on a connection would take the fewest samples when replies are slowest. |
| Hot partitions | A count and a time in each slot, taken once a second | The scheduler's accounts leave out heavy connections, which are the ones to find. |
| Hot keys | Random gaps that aim at 1,000 samples a second, each weighted by its gap | A fixed 1 in 64 sees nothing at a light load and too much at a heavy one. A sketch needs a hash of every key. |
| Slow log | The table thread decodes the program of a request that was slow | Keeping each request's words in the port is a copy for each request. Programs also never hold `AUTH`. |
| `CLIENT LIST` | Connections publish at the sweep, and a thread of its own writes the list | Asking the client threads would stall their other clients for as long as the list takes. |
| Dashboard tests | `promtool` runs each query over real nodes' scrapes | Made-up series would pass after a label was renamed. |

Only the chosen ones were built and measured.

## Cost

Instructions for each `SET`, by `valgrind --tool=cachegrind` on release builds of the commit that added this and of its
parent, on a shared AMD EPYC machine. The kernel's are not counted.

| Load | Writes/s under valgrind | Before | After | Of that, sampling keys |
|---|---|---|---|---|
| 3 nodes, `bench --workload plain` | 17,000 | 31,411 | 31,639 (+0.7%) | |
| The same, in runs that both lost connections | 15,000 | 32,260 | 32,718 (+1.4%) | |
| 1 node, pipelines of 64 | 24,000 | 9,291 | 9,453 (+1.7%) | About 60 |
| 1 node, no pipelining | 2,400 | 19,339 | 20,454 (+5.8%) | About 350 |

Sampling costs the same each second, so its share shrinks at full speed. That leaves about 100 instructions for a
pipelined write, once and not for each copy. Without pipelining, the cost of a turn and of a round of the loop falls on
one request, beside system calls that this count leaves out.

CPU time could not settle it: at 400,000 writes/s offered, runs of one build differed by 15% or more on that machine.

With 9,000 connections the list is 2.7 MB. Eight clients asking for it without a pause left the p99 of others' `PING` at 1.4 ms.

## Wrong guesses

- Ranking partitions by time alone put one with 15 requests a second first, most likely because its thread had lost its
  core once. Times within a whole percent now rank by requests.
- The first layout of `top` left the heat map no rows at 80 by 24, and pushed lag off the screen at 120 columns.
