# The seconds after a return, and a drain

## The problem

Eight nodes on 16 cores had calm seconds of 11 to 20 ms, but up to 266 ms in the 14 s after a node's return, and the rest of their tail in a drain.
A p99 of 20 ms over 45 s allows 0.45 **late seconds**: requests that took over 20 ms, divided by the rate.

## Method

The commit "Trace a sale's slow requests" logs each gate, map, Raft command and long turn, and every 100 ms each node's delays and each thread's CPU. The load logs its late replies.
The runs had four nodes of two cores, at 240,000 to 290,000 writes/s, so that three survivors carry what seven do in the full sale. One had six nodes. The builds had no LTO.
**The machine was shared with compilers and other loads**, and like runs differ threefold in late seconds. So only counts and shares show a change's own gain. The 266 ms itself did not appear in these runs.

## What the slow requests waited for

| Phase | Late seconds | Cause |
|---|---|---|
| The kill | 0.11 to 0.25 | Every partition with a copy on that node pauses for 32 to 56 ms, so every pipeline does. Nodes that are 80% busy then need twice as long for the backlog. |
| Handovers | 0 to 0.5 | Each batch pauses for 11 to 25 ms, or about three ordinary requests, and holds up the replies behind it. A return had 21 to 40 batches, of four maps each. |
| Catching up | 0 to 1 | The survivors have their extra actives, all their streams again, and 7% of a core for the missed records. The command that waited for the return cost each of them another 2%, and one node lumps of 8 ms on Raft's threads. |
| After it | | The returned node's debt reached 105 to 124%, so it counted as having no room, and got its actives at a twelfth of the pace for up to 4 s. |

Two things were the machine's. From 2 s after a kill, taking new pages cost each survivor up to a third of a core, against 1% before, though its heap grew no faster. This virtual machine gives freed pages back to its host after 2 s.
And while the returned node loaded, which involves no other node, the survivors' mean wait rose from 11 ms to 17 in one run. In another, their cache misses took a quarter longer during its catch-up.

## What was changed

| Change | By itself |
|---|---|
| **A round frees the log from before a restart as it proceeds.** Only the segments of the present run had known starts, so the first round freed 630 MB at its very end. | The highest debt was 86 and 88%, against 105 to 120%. A longer absence can still pass 100%. |
| **A round's handovers go in one batch**, of up to 256 and not 32. The pace still bounds their load. | A drain has 4 or 5 pauses, not 17, and 26 to 31 maps, not 75. A return has 9, not 24. The control threads' CPU in a drain fell by a third, together with the next two rows. |
| **The port reads only the partitions that have changed.** | It had taken 0.35 ms for each map of 2,048 partitions, three times in each pause, and 16% of the control threads' time. |
| **Waiting commands ask less often**, by the number of partitions. A node looks at each copy once for a status, not five times, and a thread of low priority encodes the map. | By arithmetic, a fifth of the polls at 4,096 partitions. Such a command ends up to 0.4 s later there. |
| The leader sends a new map out before its controller reads it, and the controller looks reports up by hash. | In one kill the leader's own node had got the map 10 ms after the others. Not timed alone. |
| **A short queue slows no return, if the giver has one too.** From 50,000 requests a second, a queue of 5 ms had counted as having no room. | In the model the return now ends within 8 s, and did not. Not timed alone on real nodes. |
| **Moves between nodes without room are paced by bytes.** | 60 moves took 14 s, not 54, in different runs. [K29](bugs/k29-080-moves-without-room-are-slow.md) stays open. |

With all of these, and the same day's cuts in CPU, four nodes took 300,000 writes/s through a kill and a return at a p99 of 13 ms, in one run on a quieter machine.
Only the kill's second passed 20 ms. The node was healthy 2.7 s after its start, and had its actives 4 s later.

On the full eight nodes, `b2f8874f` was healthy only after 14 s or more, against 4.5 to 6.4 s for 0.8.0. It had [longer cycles](patient-clients.md), whose waits can pass for a queue.
On four nodes that build took 11.3 s, and its senders yielded most of the time. Cycles now stay short during a catch-up. The full size has not been run since.

## With real holds

Four nodes of two cores took 190,000 writes/s with holds of 150 to 300 s, and one was away for 10 s. The kill lost 0.1 s, and the return 3.5. The survivors' cores were full before it, and their debts were near 100%.
The returned node's stream and its missed records tipped one over. That one then yielded, so its partitions caught up last, and the first actives went back only 6 s after the start.

On one core a node's rate halved whenever its debt reached 90 to 100%. The checkpoints that had yielded then take 22% of the core, not 9, and eviction stops resting. So yielding only postpones an overload that lasts.

## What did not pay

- **Handing actives back before the catch-up has ended.** A node first sent the partitions that it had taken over, even while it yielded, and gave them back at once if its requests waited 20 ms. The commit is "Try handing actives back before a catch-up has ended".
  The survivors were relieved 2 to 4 s after the start. But the returned node was cold, and had two thirds of its catch-up and a debt of 110 to 157% before it, so its own requests waited 1 to 2 s.
  Two clusters of four one-core nodes ran at the same time, at 95,000 writes/s:

  | From the return on | Lost seconds | Until healthy, s | Beside it, without: lost seconds | Until healthy, s |
  |---|---|---|---|---|
  | Early handovers | 6.6 | 19.4 | 7.5 | 12.6 |
  | The same, and a receiver yields to its own requests | 9.9 | Over 28 | 0.5 | 7.4 |

- **Letting an open wait for the winner's map**, where it is refused and tried again after 1, 2, 4 and 8 ms. That could shorten a pause by a few ms, which we did not measure.
  The simulator demands that an accept names the log's end at the open's arrival, so it was taken out. The commit is "Let an open wait for the winner's map".
- **Time slices of 0.1 ms for the control threads.** They were switched every second of one sale with constant drains. The mean of 85 pauses each was 17.2 ms against 18.4, which is within the noise.
- We expected the brake at the returned node to make handovers wait for its log. Its pauses stayed under 1 ms, and no handover waited for it.
- The demo's catch-up once took 119 s on a crowded machine. Withheld credit should play no part, since it needs a node near its memory limit or changes that expand. By reading, a receiver whose tables stay 4 MiB behind takes only 16 streams a link each half second, which comes to 12 s. We did not reproduce it.
- We expected the records to crowd the links. No link turn was long, and commits took 1 to 2 ms more, like everything else.

## What stands in the way

- **A replica's death still holds an election**, so three times as many partitions pause as lost their active. Excluding it within the epoch would spare most pipelines of a large cluster.
  That needs the active's word that the remaining copies have every commit, with a count against stale words, before rule F7's witnesses shrink. It changes a safety rule, and was not built.
- **A handover takes three Raft commits**, two of them within the pause. An active that promised the next epoch by itself would save one, but could no longer resume when the leader is lost.
- **A sender whose queue hovers around 8 ms can yield without end**, since each dip begins its 4 s anew. Its catch-ups then get only the dips.
- The survivors are near their limit from the kill until their extra actives have left. There 5% more CPU doubles the wait.
