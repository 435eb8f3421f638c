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

## When a hold ends

The first model let a brief hold vanish at any step, so a node whose clock was an hour ahead passed.
A second pass over each hold's requests cannot tell an expiry from a release that was in flight.
So the time went into the one model: each seat carries the earliest and the latest end of its hold,
and each step the span between its request and its reply. The old 40 ms holds could never show an
end 100 ms early, so half of them now last 0.1 to 10 s. At first those came out of the long holds, which
fell from 70% to 40%. A review put that back, since a lost hold shows only until it would have expired.

The check is blind where the record is. A write of unknown outcome may end any timed hold, a stale
read is never too late, and a slow reply widens the span.

## Telling a brief death from a late node

A power loss closes no connection, so a request to a dead process looked like a late answer
([final-check.md](final-check.md#the-8-machine-run-failed)).

| Option | Judgement |
|---|---|
| Any broken probe connection is a death | Tried before, and taken back: a running node passed in three cases. |
| Read the fault script's log | It needs the script's clock to agree with the recorder's, and a format for every tool that cuts power. |
| Ask each node which process it is | Chosen. `INFO server` has the process id and the uptime, in every release. |

The three cases are closed. A death counts only once a new process has answered. It is dated by the
end of the probe that proves it, which must be within the 2 s. And the request's connection must have
been made before that probe was sent, so it cannot be to the new process. One assumption is left: a
process that has closed both the probe's connection and its port, and never answers again, is dead
from then on. The excuse for a silence of over 1 s is unchanged.

To try it on one machine, a script kept copies of a node's client sockets, killed the node, restarted
it after 0.3 s, and closed the copies 3 s later. 113 requests took over 2 s, and all were excused by
the death. With the notes of deaths taken out, the same history failed as the 8-machine run had.

Probes left a gap. A node that dies 1.4 s into a request, and is back 0.8 s later, is not silent for a second, and is
proved dead only after the limit. No question to the node can close that, since a new process does not know when the old
one died. So the faults' log came in after all, in a form that needs no second clock: the script appends the node's address
to a file, which the recorder reads every millisecond. A line can only be late, which makes the check stricter. It
counts only for connections made before it appeared, and only once a new process has answered. One false alarm is still possible: a request
whose connection attempt is lost in the outage is timed from the first attempt.

## Freezes and leaps

A frozen node's monotonic clocks must never go backwards. So the harness waits until every thread has stopped before it
starts to count, the shim reads its shift again after each reading, and no repair takes the monotonic shift back. Rust's timed waits
give the kernel a deadline on the monotonic clock, through `syscall`. After a leap of ten minutes each would have slept that much
longer, so the shim shifts those back.

The model used to let a replica hide an overdue hold by its own clock, and so passed "held, free, held". Now what a stale read
shows gone stays gone. In return a stale read may show an overdue hold beside a later count, since a replica waits for the
active's deletion. Histories of format 1 keep the old rule.

The first runs of the new kinds on the new cluster time failed three times, each with a hold that ended late just after a freeze
or a leap. Rule T2 allows that, so the harness notes the time from such a fault until the cluster is healthy, and only there does
the model drop the latest end. The earliest end always holds, and the older kinds keep both.

The tests in `tests/surroundings/clocks` were written from the promises, by someone who had not read the new cluster time. On `3d89793`:

| Test | Result |
|---|---|
| Three wrong clocks of eight start first | Five-minute holds were resold at once. |
| One node leaps, alone or beside a dead one; two of five leap | The same |
| A freeze of 6 s beside a dead node; of 300 ms; of two nodes of five | Holds were short by up to the freeze. |
| All start ten minutes ahead, and are set right | `PXAT` holds went to every buyer. |
| All start 4 s ahead or behind, and are set right | The time was still wrong after 60 s. |
| Two of three are frozen | The third stopped. |
| `PERSIST`, with a replica that hears of it late | The replica showed the seat free. |
| `chaos --kinds freeze-one,freeze-two`, 12 faults at 40,000 requests/s | Two holds did not last their time, and one stale read was wrong. Five freezes at 4,000 requests/s showed nothing. |
| `chaos --kinds leap-one` | A hold did not last its time, and the node stopped. |

## The new checks against release 0.1.0

Each ran once against nodes of `d611409`, with seed 1, 5 nodes, 256 partitions and 15,000 requests/s.

| Kind | Times | Result |
|---|---|---|
| `clock-forward` | 2 | 15 sections with a hold that did not last its time |
| `clock-back` | 2 | 8 sections |
| `clock-restart` | 1 | 6 sections |
| `impostor-all` | 1 | Three live nodes each opened 37 or 38 more links |
| `impostor-some` | 1 | A live node had to register again |
| `blank-founders` | 1 | They founded a second cluster, which took a write |

A reviewer later planted three bugs in the rebuilt node, with 70% of the holds long again. Each ran once, with seed 1,
4 nodes, 64 partitions and 4,000 requests/s. `replace-node` passed with none planted.

| Planted bug | Kind | Result |
|---|---|---|
| A removed node never exits | `replace-node` | "did not exit cleanly" |
| An added node drops one item in 50 from snapshots | `replace-node` | 3 sections with a lost write, and 7 partitions whose copies differ |
| Holds expire by the wall clock | `clock-forward`; `clock-back` | 2 sections; 1 section |

## One client and one proxy

`bench` and `chaos` share the pipelined connection, the blocking client and the list of nodes. They
keep their own routing on purpose: `bench` follows `MOVED` and resends as an application does, while
`chaos` resends nothing and needs each partition's replicas. The scripted peer's relay is a filter on
the proxy that `chaos` uses. The Raft tests' cut closes its connections when it heals, and `chaos`'s
delivers what was held, so the proxy has both kinds.

## Charts

Edits of strings, messages, events and scans got an object and a load of their own, so that the seats' requests are
drawn as before. Only partitions with mixed traffic get charts, and their writes do not shorten a trial's gaps.

An event names only a key, so each announcement sets a key of its own. The final read then says which ones committed, and
one rule covers messages, events and scans. Three bugs were planted in a real node, on 4 nodes at 4,000 requests/s.

| Planted bug | Faults | Charts that failed |
|---|---|---|
| Messages leave when the request is evaluated | 6 stalls, cuts and kills | 25 |
| Events leave when the change is staged | The same | 23 |
| A scan skips a partition that is not on the node asked | The same; then 3 kills | **0** while the scan followed the newest map; 9 once it asked any copy |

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
| 5 | one machine | 92a2457 | 2 | 200 | 93.0 M | 109,329 | none |
| 6 | one machine | 5da4407 | 2 | 201 | 71.3 M | 108,812 | none |
| 7 | 8 machines | 5da4407 | 3 | 52 | 19.4 M | 106,050 | none |

Runs 1, 2 and 5 to 7 were built just before the named commit was rebased. Runs 1 to 3 and 6 used the
first load: run 6 is the test that had failed, unchanged, on the fixed node. Run 5 lacks the second
fix. Run 7 repeats only the last quarter of run 4's plan, in which that had failed.

In run 5 each of the 29 kinds struck 5 or 6 times, and `kill`, which also sets scenes, 39 times. In
all, 25 faults struck in a catch-up, 18 in a move, 37 in a repair and 4 beside a dead node.

The separate machines were virtual, with 4 cores each, mutual TLS and a password. A ninth recorded,
and moved 512 partitions every 12 s or so. Run 4 had:

| Fault | Count |
|---|---|
| Power loss on one, four and all machines | 13, 9, 7 |
| Cuts: one node, three from five, one way, one pair | 36 |
| Delay with loss; a disk capped at 20 operations/s | 10; 6 |
| Kill; pause (5 of these hit the leader); clean stop; stall then kill | 16; 11; 15; 6 |
| Clock forward; back | 9; 13 |
| Empty disk; old disk; corrupt log, checkpoint and Raft log | 11; 8; 9, 4, 6 |
| Failed sync; full disk | 9; 6, of which only 2 lasted until the node needed more space |

## Recovery

One `chaos trials` run at 7bf842a, with 133,215 changes/s and no violation. No client saw an error
where none is allowed.

| Trial | Longest gap | Median |
|---|---|---|
| 20 kills, 7 of the Raft leader | 381 ms | 201 ms |
| 20 silent failures, 6 of the leader | 1,035 ms | 1,001 ms |
| A rolling restart | 673 ms | |
| No Raft leader | 164 ms | |

## The rebuilt node

These ran on a 32-core machine whose load average other work kept between 55 and 90. Each had 8 nodes,
4,096 partitions and 80,000 requests/s, a third of the full rate. In the four that passed, every kind
struck at least 3 times.

| Commit | Seed | Faults | Requests | Changes/s | Result |
|---|---|---|---|---|---|
| ed44c6c | 1 | 5 | 1.8 M | 48,087 | **Failed**: an impostor took a live node's name. The fix was the next commit. |
| ed44c6c | 2 | 8 | 3.8 M | 46,300 | **Stopped**: the harness found no free block of ports for the impostors. They now use the cluster's own. |
| d8dd357, with that change | 1 | 52 | 19.4 M | 47,017 | Passed |
| The same | 2 | 52 | 19.8 M | 45,984 | Passed |
| be86c14 | 3 | 51 | 21.2 M | 46,810 | Passed |
| be86c14 | 4 | 51 | 21.5 M | 46,804 | Passed |

`chaos trials --count 8` passed on be86c14, with 6 nodes, 512 partitions and 40,000 requests/s. The
longest gap was 95 ms after a kill, 964 ms after a silent failure and 110 ms in a rolling restart.

| Promise | What these runs show |
|---|---|
| An acknowledged write is never lost or rolled back | Checked |
| Replicas apply changes in order, and show no half snapshot | Checked, through stale reads and `verify` |
| Linearizable requests, order on a connection, and the meaning of each error | Checked |
| A hold lasts its time, and never returns | Checked |
| A running node answers within 2 s | Checked, on one machine |
| An old, empty or damaged disk catches up before it counts; a failed one stops its node | Checked |
| Impostors and blank founders change nothing; nodes are added and removed | Checked |
| Failover within 1 s, or 2 s if the failure is silent | Checked by the trials |
| A stream's error ends only it, with one end message, and the others lag under 2 s | Not visible to clients: the stream tests |
| A loading node refuses streams; a diverged replica is told the exact seqno | Only the outcome is visible: the stream tests |
| A sick node or a noisy client costs the others little | Only the answers and the 2 s limit: `chaos sick` and the isolation tests |
| Passwords, certificates, `WAIT`, and Valkey's exact replies | Not exercised |

## Cuts that drop packets

A proxy that holds bytes back releases all connections at once, so an abandoned one never delivered after its successor ([K49](bugs/k49-late-commands.md), [K50](bugs/k50-messages-out-of-order.md)).
A firewall would need root. So the proxy acts out what TCP does under loss: each connection tries again after 0.2 s, 0.4 s and so on, a new one after 1 s, 2 s and so on, and the
direction that is not cut stalls once a window is unacknowledged. It is harsher than TCP in one way: a dial into a cut seems to succeed.

New kinds of fault would have changed every seed's deck. So every other cut drops, which takes no draw. With 5 nodes and 128 partitions on 3 cores, these passed:

| Flags | Requests |
|---|---|
| `--seed 61 --rate 6000 --faults 45 --cuts drop`, with only the kinds that cut | 939,420 |
| `--seed 71 --rate 5000 --faults 30` | 819,688 |

It has not been shown that these cuts find K49 or K50 in version 0.2.0.

## In detail

This describes commit `121f299e`.

### The load

A **section** is two seats and a counter in one slot. Each partition has two in use: one lives for
about a second, and the other through whole restarts. A section gets bursts of four requests that
race over two connections, and is replaced after 64, which keeps its history small enough to check.

The requests are holds of one seat or both, confirmations, releases, `INCR`, a transaction, a
script, `MGET`, and `MGET` under `READONLY STALE`. Three holds in ten expire, after 40 ms to 10 s. 3% of
requests go to a random copy, as from a client with an old map, so that a deposed active is still
asked. Nothing is resent. At the end, every section is read once more, and `verify` runs.

Replies leave a connection in order, so a request that rightly waits can hide a wrong answer behind
it. One partition in 13 therefore gets only writes, on connections of their own. Another gets reads
at all its copies, and one write for each new active.

A **chart** is a string that is edited and read in parts, with `APPEND`, `SETRANGE`, `SETBIT`, `GETRANGE`, `GETBIT`, `BITCOUNT`
and `BITPOS`. It also has a sorted set, for `ZADD`, `ZRANK` and `ZPOPMIN`, and a queue, for `RPUSH`, `LPOP` and `LRANGE`.
Charts get a sixth as many requests again, up to 6,700 a second. One in five is an **announcement**: a script or
transaction that appends, sets a key of its own, its **receipt**, and sends that key's name with `PUBLISH` or `SPUBLISH`. A fifth
of those then raise an error. A subscriber on each node notes the messages and the receipts' keyspace events, and one
`CLUSTERSCAN` after another looks for the receipts.

### Promises and checks

Each section or chart is checked as one object by [porcupine-rs](https://crates.io/crates/porcupine-rs),
against the model in `testing/check`, which the [simulator](../docs/testing.md#the-simulator) shares. `testing/chaos/tests/known_histories.rs` shows
that each check can fail.

| Promise | How the record checks it |
|---|---|
| Reads, writes and refusals are linearizable | Some order of the section's requests fits their times and replies. A section that the checker cannot finish fails the run. |
| An acknowledged write is never lost or rolled back | It is in that order, which ends with the final read. |
| A seat is never held twice | The model grants a hold only on a free seat. |
| A hold lasts its time within 100 ms, whatever a minority of the clocks does | Its time starts between its request and its reply, by the recorder's own monotonic clock. A request answered over 100 ms before the earliest end must find it, and one sent over 100 ms after the latest must not. |
| An expired hold never returns | It vanishes only once, for stale reads too. Only they may still show it when it is overdue. |
| A command, transaction or script is all or nothing | It is one step over all three keys, and reads see all three. |
| `MOVED`, `TRYAGAIN`, `UNAVAILABLE`, `LOADING` and `CLUSTERDOWN` mean "not applied" | Such requests are left out of the order. Every written value is unique, and counts are exact. |
| `AMBIGUOUS` means "applied once, or never" | The write may take any later place, or none. So may one whose connection broke. |
| One connection's requests take effect in order | The order must keep theirs, pipelined or not. |
| No reply makes a library reorder a pipeline | Nothing runs behind a refused request of its burst and connection, and no `TRYAGAIN` has a request behind it. A read is `AMBIGUOUS` only ahead of a write. |
| A replica applies changes in order, and shows no half snapshot | A stale read must equal a state that the order passes through before its reply. |
| Reads from one replica never go backwards, even across its restart | They must take their places in the order in which they were sent. |
| Messages and keyspace events tell only of committed changes | The receipt must be in its chart's final read. No message may come from a request that was answered `AMBIGUOUS`. |
| They arrive at most once | No subscriber's connection hears the same one twice. They may be lost, but a run in which none of some kind came fails. |
| Only a removed node refuses a subscription | No node that is a member at the end may have refused one. |
| `CLUSTERSCAN` misses no key | Each scan must show every receipt that was acknowledged before it began, and none that did not commit. At least one must end. |
| Every request is answered within 2 s | Only a pause or freeze that the harness made excuses a later answer. `chaos record` has [its own rule](#recording-on-separate-machines). |
| Copies are equal | `verify` compares every partition at the end. |
| The cluster heals by itself, from an old, empty or damaged disk too | It must be healthy within 60 s of each repair, with no operator command. |
| A failed write or sync stops the node, and nothing else does | The node must exit within 10 s. Any other exit fails the run, as does a logged protocol violation or divergence. |
| With one node dead, a restart of another strands nothing | Every partition must have an active again while the first is still dead. |
| Restarted nodes go on without a missing one only on a word, and an old disk is not believed | `kill-all` is played twice. By default the cluster must ask for `vouch`, and wait for it. After that, or with `trust_boot_record`, every partition must have an active without the last node. Those that it shares with an old disk must wait. |
| Nodes can be added and removed during other faults | The moves must end within 60 s of the repair, and the removed node must exit cleanly. |
| A second process under a live node's name changes nothing | While it runs, no client may see an error, and no node may get a new incarnation or open a link. |
| Blank founders do not found a second cluster | They must refuse a write. |
| Failover is quick, and restarts and a leaderless Raft group go unnoticed | See [Trials](#trials). |

Clients cannot see single streams, so this does not check their end messages, rollback points, credit
or isolation; see [guarantees.md](../docs/guarantees.md). It also does not check hashes, sets, the stream type, `WATCH`, the order of messages, events other than `set`, or a stale
read that shares its connection with writes.

### Faults

Every kind is dealt once before any is dealt again; `--kinds` narrows the deck. A fault strikes
alone, during a move, during a catch-up, during the repair of another, or while a node is added or
removed. Only one disk forgets anything until the cluster is healthy again.

| Kinds | How |
|---|---|
| `kill` `pause` `kill-leader` `pause-leader` `clean-stop` | Signals |
| `stall-one-then-kill` `stall-both-then-kill` | Replicas are paused, cut off or kept from syncing. Then their active loses power. |
| `cut-node` `cut-leader` `cut-in-two` `cut-one-way` `cut-pair` `cut-links` `cut-control` | Proxies on every [route](../docs/configuration.md#addresses) hold back bytes and closes. Every other cut acts as if it dropped packets: each connection then goes on only at its next retransmission, so an abandoned one can deliver after its successor. `--cuts hold` or `drop` makes them all alike, with the same draws. Clients still reach every node. |
| `delay` `loss` | The proxies add up to 600 ms each way, or stall and break connections at random. |
| `clock-forward` `clock-back` | The wall clock jumps by up to 6 hours, and back at the repair. Half the time the node is killed in between. |
| `clock-restart` `clock-restart-all` | One node, or every node, reboots, one of them with such a clock. |
| `clock-flap` | One wall clock steps by a second and back, five times. The right clocks are always 50 ms apart. One hold is timed across this fault and the slews. |
| `slew-one` `slew-all` | One node's clocks are slewed by 250 ms and back, or all nodes' forward by 500 ms for good, at a twelfth of a second each second. |
| `step-all-in-restart` | Every process is killed, and all clocks go 30 s forward for good before the next ones start. |
| `freeze-one` `freeze-two` | The process stands still for 150 ms to 6 s, and so do all its clocks. The repair sets only the wall clock right. |
| `leap-one` `leap-two` | All its clocks leap ahead by 150 ms to 6 hours, with the same repair. Two nodes freeze or leap alike, and only in a cluster of six or more. One does so beside a dead node half the time. |
| `power-loss-one` `power-loss-two` `power-loss-all` | For the last 100 to 300 ms, writes stay in the process until they are synced. The kill drops or tears them. File names are not affected. |
| `empty-disk` `old-disk` `corrupt-log` `corrupt-checkpoint` `corrupt-raft` | The folder is changed while the node is down. A node has no checkpoint in its first half minute or so. |
| `full-disk` `failed-sync` `slow-disk` | Writes fail, syncs fail, or both take 100 times as long. |
| `hung-syncs` `throttled-disk` `throttled-disks` | No sync returns, or one disk or all take only 0.25 to 8 MiB/s. |
| `late-packets` `stutter` | What a node sends to its peers is 50 ms late, or it runs for 20 ms in every 320. |
| `crash-loop` `two-dead` | A node starts every 2 s and dies while it loads, or two stay dead. |
| `kill-all` `kill-all-old-disk` | Every process is killed, and all but one start again. In the second, one of those has a folder from up to a second earlier. |
| `replace-node` `replace-dead-node` | A node is added and another removed, each during another fault. Or one dies for good, and a new one takes its place. |
| `impostor-one` `impostor-some` `impostor-all` | The folders of running nodes are copied, and the copies wait for 3 to 6 s on other ports. They are then recovered as a copy, and run for 3 s. |
| `blank-founders` | All the founders' configs run a second time, on other ports and with no data. |

The kinds from `hung-syncs` to `two-dead`, the clock restarts and `step-all-in-restart` last 5 to 10 s. They end by
recovery, with no kill.

The node has no fault hooks. Clock and disk faults come from a small library, `testing/chaos/shim`,
that `chaos` preloads into it. That needs the usual dynamically linked build. It shifts the wall clock and the monotonic
ones, and the deadlines of timed waits with them. A wait that is under way ends when it would have.

Tests get the same faults, under any load, from `braidstream_chaos::lab::Lab`.

### Trials

The nodes have default settings, and the client asks for map changes every 25 ms. A **gap** is the
longest time in which some partition acknowledged no write, or no read if it is mostly read.
It includes the load's own spacing, of up to 170 ms at the full rate, so the limits need a rate of
at least 50 requests/s per partition.

| Trial | Gap limit | Who may see an error |
|---|---|---|
| 20 kills, at least 5 of the Raft leader | 1 s | Only partitions with a copy on that node |
| 20 silent failures: a pause, or a cut from all peers | 2 s | The same |
| A rolling restart of all nodes | 1 s | Nobody |
| All control routes cut for over 5 s, so that Raft has no leader | 1 s | Nobody |

Stale reads and requests that go astray on purpose are not counted as errors here.

### Recording on separate machines

Use a test cluster: the recorder leaves its keys, which start with `chaos:`, behind. It needs a
client port without TLS, from `init --plaintext-clients`. Its scan walks other clients' keys too, so beside millions
of those the recorder can run for minutes after its load. It gives up a scan that then stays in one partition for 60 s.

```sh
braidstream chaos record history --node db0.example:7000 --password-file cluster/password --seconds 600 --deaths deaths
braidstream chaos check history
```

Meanwhile, cut power and networks by any means, step a minority of the clocks, and add or remove
nodes. Have every member running again by the end. Do not slow down the recorder's own network, or
answers will be late.

A power loss closes no connection, so tell the recorder of each. Once the node is dead, and before you
start it again, append its client address to the `--deaths` file: `echo db0.example:7000 >> deaths`.
The recorder dates the line by its own clock. It ignores one if the same process answers before and after,
and the run fails on one that names no node.

The recorder asks each node every 25 ms which process it is. A request may take over 2 s in two
cases only, and `chaos check` counts each:

- **Its process died.** It got no reply, and the process at the other end of its connection was
  provably gone within 2 s of it: a new process had answered by then. Or the port had refused a
  probe, or the `--deaths` file had named the node, and the next answer came from a new process.
- **Its node was silent.** The node ignored probes for over 1 s during the request, as one that is
  paused or has no power does.

The file takes about 15 bytes a request, and `testing/chaos/src/history.rs` describes its format.
Older files are still checked, for what they hold: they have no charts, and those of release 0.1.0 lack their holds' times.

## Through gateways

`--gateway` starts two gateways as processes, and stops and pauses them in turn while the nodes fail. Their clients need no search for an order. Each kind knows what its replies may be, and takes a request whose connection closed in a stop for not applied.

Four bugs were planted in the real program, one at a time, and run with 3 kills.

| Planted bug | What the clients said |
|---|---|
| `EXEC` ignores its watch | A ticket was sold twice |
| A stop drops its replies | A counter was ahead |
| `BLPOP` says nil at its first look | It gave nil while a job was waiting |
| A gateway drops invalidations | A key stayed in a cache |

The last one passed at first. The client waited for its invalidation, and the next stop or pause emptied every cache in time. Half of the clients now write the key themselves, and must be told before the reply.
