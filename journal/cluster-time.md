# Cluster time

[The manual](../docs/guarantees.md#time) describes the result. This is the second design; the first is at the end. Its steady clocks
stand. Its way of confirming a time gave way to [asking first](ask-first.md). [Slews](slews.md), [right clocks that differ](clock-spread.md) and [restarts](boot-record.md) came later.

## The problem

The first design steered one number on each node, and then trusted it. Six ways of selling a seat twice were found on
`3d89793`: a start from whichever wall clocks answered, a leap with a node down, a freeze, a corrected clock that took 69 days
to follow, a frozen majority, and a stale read that hid a key. All but the last have one cause: an active acted on its own
reading between two polls.

## Two times, and when each is checked

| Option | Verdict |
|---|---|
| Replicas check a change's time before they acknowledge it | The earlier suggestion, and not enough. An early deletion is already in the active's log. If that node restarts and wins the election, rule W3 commits it. So an expiry must be vouched for before it is logged. |
| A lease: serve only within 30 ms of the last readings | Sound for leaps, but an idle node would ask 40 times a second, or every first write would pay a round trip. Kept only for requests that meet a key in doubt. |
| A lease against freezes | Impossible: a frozen node's lease is as fresh after the thaw as before. Only an answer to a question asked after the request shows it. So starts are confirmed afterwards, beside the commit. |
| Refuse when an answer shows that the node is surely behind | A delay hides a freeze of the same size. A start needs answers that show it is surely not behind. |
| On a tie, go back to the earlier clock | Looks safe, and is not. B is frozen while C is cut off, A follows B, then B's clock catches up and C returns: A's holds are short, though only B's clock was ever wrong. So nobody moves on a tie. Holds start by the later clock and end by the earlier. |

**Where rule T2 is not kept to the letter.** It asks for a majority of the partition's copies. We ask a majority of the
members, since two of eight machines on one host can be frozen together, and are a majority of some partitions' copies. For
starts the count once stopped at four, to spare large clusters the packets. Four of nine could then confirm each other. Now all are
asked, and a large cluster asks less often.

## Following the wall clocks

Going back is always safe, so it is done at once. Going forward ends every live hold early by the step.

| Option | Why not |
|---|---|
| Slew | At 0.01% it takes 69 days. Any faster rate cuts a long enough hold by more than 100 ms. |
| Let expiry trail until the older holds are gone | One hold of a day keeps the cluster unhealthy for a day. |
| Rewrite every deadline | A change for each key, and a cluster-wide end to wait for. |
| A correction by seqno in each table | Changes the snapshot format, and every read of a deadline. |

So deadlines stay as they are, and the map records how far Unix time is ahead of them. Only absolute times are converted.

This deleted the poll on the control connection, the leader's start, the slew and the exit of a node that is ahead. Time is
now inside `Node::step`, where the simulator runs it.

A wrong guess: that a time which most members had reached stays passed. For 200 ms after all wall clocks were set back, `SET
PXAT` still took a right deadline for a past one, and an independent test sold 12 of 24 seats twice. A deadline that a request
names now counts as past only by readings taken after the request arrived.

Another wrong guess: that answering `AMBIGUOUS` was enough for a refuted start. The hold still committed, and the independent
check saw one end 156 ms early (`chaos --faults 40 --rate 40000 --seed 24`, clock faults only). A buyer who asks again finds such a
hold to be theirs. The prepare now travels at once but commits only when its start is confirmed, and is aborted otherwise. That
costs nothing, since the answers about time come before the replicas have synced. A later active still commits what it inherits.

The repeat of that check found holds that lasted too long, in two ways. After a restart of all nodes, the first majority to be heard
could include a slow clock, and overdue holds refused buyers until the rest answered; such keys are now in doubt. That mended only ends: seed 27 then started holds by a fast clock in the same way, so starts wait too.

## Asking before, or confirming afterwards

A freeze, a request, and a leap of the same size, all within one round trip, give every clock the same readings as a process
that was stalled after it evaluated. At first we compared clocks' offsets, which accepts both, since refusing both would answer
`AMBIGUOUS` after each stall of 60 ms. Slow networks then needed three more rules: holds started later by the expected delay, a
peer's pause had to be told from a slow network, and starts were given up after 300 ms.

Asking the members before every evaluation needs none of that. It is `493db5b`. On 8 separate servers, for 12 s each:

| Writes/s | | p50 (ms) | p99 of a calm second (ms) |
|---|---|---|---|
| 700,000 | Confirmed afterwards | 12.5 | 17 to 21 |
| | Asked first, two runs | 16.4, 15.9 | 21 to 29 |
| 1,400,000 | Confirmed afterwards | 17.7 | 32 to 47 |
| | Asked first | 22.8 | 39 to 55 |

A round trip on every hold is a quarter of the budget. What we had missed is that a refused start need not be an error. Once its
abort has committed it surely did not apply, so the request can be evaluated again, and by then the members have been asked
after it came. So a start is compared with the peers' times themselves, both cases are refused and redone, and asking first is
what a slow network falls back to. The three rules are gone, and the simulator's two allowances for them.

An independent reading then found three faults in that change. `PEXPIRE GT` decides by the start and may change nothing, so it was no
longer confirmed. A dead peer's last answer kept a node optimistic, so it aborted the same holds again and again; it now asks first
after any refutation. And one claim stood for a whole round, so one slow job got every partition aborted.

| Also weighed | Why not |
|---|---|
| Keep the change, and log a second one that extends its holds | Every application would need that operation. A new active cannot tell which inherited holds were confirmed, so each failover would lengthen acknowledged ones. |
| Start every hold later, by more than any stall | `PTTL` and every end would be late by that much. |

What only asking first would give: a later active commits the prepares that it inherits, confirmed or not (rule W3). Such a hold was never
acknowledged, and is short if its node had been frozen. So no length is promised for an unacknowledged hold.

## What the simulator showed

It judges holds by true time alone. It found the first two of these, and the others came from working out what it should promise.

| Fault | Change |
|---|---|
| Two of four steady clocks behind, with every wall clock right: nobody could be outvoted, for ever. | When all answer, each node reports its wall clock's lead over the earlier half. The lag rises and the later half goes back. Moving the earlier half forward would end holds early. |
| Answers were dropped after twice the reply limit. Where rounds are further apart than that, there were gaps with no time, and expiry could fall into every one. | They are kept one round longer. |
| One slow answer made a node think that less time had passed, so an overdue hold refused a buyer without a doubt. | A key is in doubt up to the latest time that the answers allow. |
| Two of five founders, registered first, were a majority. | Founders count before they run. |
| After a freeze, a leap made a peer that had refuted a start confirm it in the next round. | Objections stand. |
| Most wall clocks are set back, one of them is down, and the one that is still wrong keeps the old time. Absolute holds ended at once. | A member vouches for an end only by the earlier of its two clocks. The price: with one wall clock behind and a node down, holds last longer. The two cases look the same. |
| After most wall clocks went back and then forward, a node caught up with answers from before its peers had gone back. | It catches up only to the earlier of a peer's two clocks. |
| A node that waited for its first map took up a step of the wall clocks that the others had let pass. With one more such node they were a majority. | The steady clock starts with the process. |
| Just after the lag rose, old answers made a hold start by the time before. | A new lag brings a round of questions. |

Those last three failed 5 seeds of 500,000, and none of the first 100,000.

Lost members still do not count. Otherwise four nodes that had rebuilt one's copies could not lose another.

## The first design

In 0.1.0 a hold expired by its active's wall clock. One node's clock, an hour ahead for 2 s, gave 994 of 3,000
ten-minute holds to a second buyer, and `status` said `healthy`. The aim: a hold lasts its time within 100 ms,
whatever one node's clock does.

### Options

These were rejected on paper.

| Option | Why not |
|---|---|
| Stop a node whose clock is off | The holds are gone by the time it notices, and a step of most clocks stops the cluster. |
| A hybrid logical clock | It follows the fastest clock, which is the fault. |
| Store what is left of each hold, and count down | `EXPIREAT` and stored data need absolute times, and no one counts while all nodes are down. |
| The Raft leader hands out the time | Nothing corrects a node while there is no leader, and the leader's monotonic clock is trusted alone. |
| Store the offset from the wall clock, for restarts | After a power loss, the clocks are what has changed. It also leaves no way to adopt a corrected clock. |

So every node polls every member, and runs two loops: a fast one that follows the median of the members' *cluster*
times, and a slow one toward the median of their *wall* clocks. The leader only starts the time, so that
nodes that hear different sets of peers do not start different ones.

Each part was then taken out in the model (`crates/cluster/tests/cluster/time.rs`). Its random test has 24 seeds of
20 minutes, 3 to 8 nodes, good clocks within 40 ms, and one node whose clocks step, freeze and restart.

| Variant | Worst ten-minute hold, random test | In a directed test |
|---|---|---|
| As built | 53 ms | Most clocks step an hour: 60 ms in ten minutes |
| Slew by 0.05% | 61 ms | The same step: 300 ms |
| Slew by up to 100% | 71 ms | The same step, on one node: 600 s |
| No fast loop | 4.3 hours | A monotonic clock 8% fast, as chrony may make it: 8.3 s in 100 s |
| Correct to the middle of each round trip | 42 s | Answers up to 300 ms slower than questions: 325 s in ten minutes |
| Slew without a majority | 53 ms | A node that is cut off follows its own clock: 60 ms in ten minutes |

The middle of the round trip is the usual estimate, and here the worst. There is no reference clock: each node
corrects to peers that have corrected to it, so any bias adds up, ten times a second. A reading is therefore kept
as a range that surely holds the truth, and a node moves only as far as the range's edge.

### Choices

- **Most clocks step together.** It may be NTP setting them right, or a bad time server. The nodes cannot tell,
  and only following sells seats twice. So they keep their time, and report it. A restart of every node adopts
  the step. The price: an error of 2 s takes 5.6 hours to close by itself.
- **A tie between cluster times goes to the later**, since monotonic clocks stop but hardly ever leap. A tie between
  wall clocks at the start goes to the earlier, since a late end sells nothing twice.
- **`CLOCK_BOOTTIME`**, so that a laptop's cluster is right after a suspend.
- **The handle is an offset and a high-water mark**, both atomics. Reading took 40 ns on one thread and 46 ns on
  eight, in a development build on a busy machine.

### Wrong guesses

- That a restarted cluster of three could be left with two clocks to choose between. Rule F5 already makes it wait for
  all three voters, so the case arises in practice with two nodes.
- That the random test would show what the slew rate is for. With good clocks this close, one bad clock can move
  the median by at most 80 ms, so any rate passes. Only a step of most clocks tells the rates apart.
