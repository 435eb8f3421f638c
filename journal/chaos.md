# Checking the promises from the clients' side

`chaos` was written from the documents, by someone who wrote none of the node.

## Checking 100,000 writes a second

Linearizability checking grows exponentially with concurrent and unknown requests, and a run has
tens of millions. So the load uses many short-lived objects: two seats and a counter, left after 64
requests or 6 unknown writes. One thread owns a section, and writes its whole history as one block.
The checker needs no sorting and no index. 75 million requests made a file of 1.15 GB, and were
checked in 7.4 s with 204 MB of memory, on a busy 32-core machine.

One model covers all the safety promises, where a checker for each would repeat most of its logic.
When a section fails, the checker waives one promise at a time to name the one that was broken.

Disk and clock faults come from a preloaded library. Wrapping the store's `Disk` trait would have
missed the Raft log, and would have run a program other than the one that ships.

## Can it fail?

Besides the known-bad histories in the tests, four bugs were planted in a real node, one at a time,
and run with 5 faults at 60,000 requests/s. The figures are sections that failed.

| Planted bug | Faults | First load | Final load |
|---|---|---|---|
| The log is not synced | Power loss on all nodes | 7,402 | not repeated |
| A copy serves stale reads before it has caught up | Old and empty disks | 75 | not repeated |
| The active commits alone | Stall then kill, cuts | 0; caught only by the nodes' own alarm | 756 |
| Reads are not confirmed | Cuts, pauses | **0: it passed** | 81 |

I had assumed that sending some requests to a deposed active would expose the last two. But replies
leave a connection in order, and a read waits for its partition's pending writes. With mixed traffic
some request always rightly waited, and hid the wrong answers behind it. Partitions that are only
written, or mostly read, closed that hole. The default rate rose from 200,000 to 240,000 requests/s
at the same time.

## What it found

No run has lost a write or given a wrong answer. The promise of an answer within 2 s failed twice.

1. **A pipeline's backlog got a fresh time limit.** A connection has a window of requests, and the
   engine's 1.5 s began only when a request entered it. The first fix (4117c05) refused the backlog
   once a request ahead of it had timed out. Runs 3 and 4 showed that to be too little: the requests
   ahead can also be slow and then succeed. Now the port dates a request from when its wait began.
2. **A starting node let clients in before it had opened its Raft log.** With a stalled disk, nothing
   answered them. It now opens the client port afterwards.

## Runs

Each had 8 nodes and 4,096 partitions. Changes are acknowledged writes that changed something,
averaged over the whole run with its outages. The one machine has 32 cores, and other work kept its
load average between 35 and 120.

| Run | Where | Commit | Seed | Faults | Requests | Changes/s | Violations |
|---|---|---|---|---|---|---|---|
| 1 | one machine | 347b531 | 1 | 21 | 8.2 M | 114,757 | none |
| 2 | one machine | 347b531 | 2 | 200 | 75.2 M | 104,863 | 29,798 late answers, up to 3.2 s |
| 3 | one machine | 4117c05 | 2 | 200 | 77.4 M | 100,258 | 6,647 late answers, up to 2.7 s |
| 4 | 8 machines | 7bf842a | 1 to 3 | 204 | 120.3 M | 117,601 | 2 late answers, of 2,001 ms |
