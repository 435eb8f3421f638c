# How the simulator judges a run

[The manual](../docs/testing.md#the-simulator) says what it does. This is why.

## The problem

A million seeds must fit in a few core-hours, and a broken rule must show in the first few thousand.
Most broken rules harm a client only if a second, rare thing happens too: an early acknowledgement
loses nothing unless the power fails in the next milliseconds.

## Judging causes, not only outcomes

The checks read the log's writes and syncs from the disk, and the frames from the wire. So an early
acknowledgement fails at once, in the first seed, with no crash. The price is that the checks know
the frame header and the journal's entries. Asking the replicator what it had synced would have been
shorter, but would trust the code under test.

## Linearizability without a search

The usual checker searches for an order of the requests. Every ambiguous write stays open to the end
and can double that search, and a seed has dozens. It also cannot say that a refused write was never
applied, unless a read happens to see it.

The committed log is already an order. The checker places each reply in it, between what was
committed at the request and at the reply, and afterwards demands a cause for every change. That is
stricter than linearizability, and needs no backtracking. No searching checker was built, so there is
no measured comparison.

## What the mutations showed

The first version passed 30,000 seeds, which said little. Then 8 of 79 mutations survived 5,000 seeds
each, and the read confirmation was barely tested:

| Mutation | First failing seed, before | After |
|---|---|---|
| Reads are not confirmed | 763 | 90 |
| A ping sent before the read confirms it | none | 172 |
| A write that was rolled back counts as committed | 1,684 | 115 |
| An abort with no prepare is taken | none | 98 |
| Steps ignore their epoch | none | 51 |

The wrong guess was that cutting an active off would produce stale answers. Its clients kept writing,
and every read waited behind a write that could not commit. Now a cut-off node gets only reads in half
of the seeds, and a fault declares a live active dead at once. The spoilt batch with a stray abort had
been refused for the garbage after the abort. Late map steps needed a check of each published
election against the answers really given.

Of the other five survivors, four remove a check that has another behind it. The fifth guards a third
copy rather than a majority, and has a scripted test. M1 got a mutation that does break it.
A handover that admits requests took over 1,000 seeds to show, and later survived 4,000, so it has a
direct check too.

## What it found

**A repaired copy became damaged again.** A copy counted as proven one sync before the journal said
that it was repaired. After a crash in between, and damage to a second disk, the partition waited for
an operator. No write was lost. The entry now travels with the records that prove the copy.

**A running node was marked stopped for good.** A member's revision restarted when the node was removed
and added again, so a late command from its earlier life fitted. A revision is now a version of the
map. This showed by luck, under a mutation that should have been harmless, after 150,000 clean seeds.
Adding, removing and cancelling are now also drawn as a group.

**One fault of its own.** Seed 13247 drew a reply limit of 43 ms with up to 30 ms a hop and 50 ms a
sync, so the write after healing timed out with no fault left. With so short a limit, that write now
runs at 1 ms a hop and a sync. The faults, the load and the demand to converge did not change.

## Driving the node's own steps

The simulator first had its own copy of the data thread's turn, which could drift from the real one.
It now calls `Node::step` and the shards' `next_job`, `run` and `finish`, and checks from inside the
host's callbacks.

Tables are no longer at hand when a commit point moves. Asking for them with `Node::visit` sends the
waiting changes early, and so hides the very delay that is under test. So a wrapper notes each table's
seqno, and its keys are checked after every job. Visits are kept, at every commit in half of the
seeds, because only they show a table that is behind.

A job that has run borrows its thread's workspace. A slow job therefore waits with its table, and runs
at the moment when it ends. Nothing else can touch that table meanwhile, so this differs only in when
a reply's memory is reserved.

The first 40,000 seeds found five faults in the new node:

| Fault | Seen in | Fix |
|---|---|---|
| With durable tables, closed gates and redos waited for the journal's sync. A slow disk left requests unanswered. | 10 seeds of 600 | Only work, and gates that let requests in, wait. |
| On the active, a stale read passed its connection's failed `SET NX`. That was redone in the next term and succeeded, so the pipeline wrote and then read the old value. | 1 of 8,000 | An open gate serves no stale read. |
| A corrupt journal ended in records that were later rolled back. The durable table was past them, so they were taken as committed. | 1 of 8,000 | Commits are journaled before a durable table applies them. |
| A checkpoint dropped a deletion that the durable table had yet to carry out, so a sound disk loaded as damaged. | 4 of 40,000 | The checkpoint waits for that table's sync too. |
| Loading replayed a killed process's unsynced frame into a durable table, and lost power before it synced the frame. | 1 of 5,000 | The last run is synced before it is replayed. |

For the stale read, the shard could instead have waited until the node had taken its results. But a
stale read that waits becomes such a result itself, so under load none would be served directly.
For the corrupt journal, trusting a table less after damage was not enough: a lost last frame looks
like a torn write, and an old journal looks sound.

The checks had faults of their own:

- Unknown outcomes were given to changes by first fit. A transaction could fit two increments and take
  the wrong one. They are now matched exactly, and each change still needs a request of its own.
- Order was demanded among all requests to one node, which was then one queue. It is now demanded of
  each connection, of reads as well as writes, and in both directions.
- The check of H3 started one clock for a partition. The node rightly starts one for each peer.
- The sick seeds expected a lone survivor of three to depose the dead. It cannot, and nor could Raft.
- A sync that was drawn slow could outlast the healing. The cluster is now not at rest until it ends.

The mutations showed three weak spots. A term that opens before its close is confirmed took 14,978
seeds to show, and 253 once some queues took up to 20 ms. An abort with no prepare took 10,319, and 57
once it could also name records that do not exist. A gate that waited for the disk and then replaced a
newer one survived 20,000 seeds, since the node sends its results back. The shard now asserts that no
term ends unconfirmed, which fails in seed 6.

## A second reading of the election rule

[elections.md](elections.md) departs from F7 in three places. All three hold:

1. With two witnesses, every commit from `since` on is on both. One forgetful disk leaves one that
   has it, and the best rank is at least that one's.
2. A log with any branch from `since` on was copied from an elected active, so it has all earlier
   commits. That is true of an old disk too, whose log is a prefix of a true one.
3. Not publishing an epoch only removes behaviour.

A copy becomes a witness in the map entry that lets it count, so no active can count it sooner. The
simulator loses a committed write when the branch check, the readmission or the reset of `since` is
removed, and none otherwise.

The controller's random test forces an election when two copies are empty. Its earlier form was never
committed, so the two could not be compared. As it stands, it forces only after asserting that every
missing copy is really empty, fails on any other wait, and keeps checking for loss. It does not assert
that a disk was wiped, which the simulator does.

## A check that was wrong

Seed 355,692 failed the check that a stuck partition refuses at once. One of its copies had been a member for 230 ms, and the check
counted it as silent since long before. It now counts from when the node's map has the member.

## What 100,000 seeds reach

Seeds 0 to 99,999, at `bd2d09f`:

| Reached | Count |
|---|---|
| Commits | 15,101,054 |
| Elections | 2,207,588 |
| Forced elections | 499 |
| Rollbacks | 47,366 |
| Aborts | 119,574 |
| Partial snapshots | 543,278 |
| Full images | 414,374 |
| Moves finished | 174,424 |
| Moves undone | 15,624 |
| Requests redone | 3,529,752 |
| Jobs overtaken | 2,281,587 |
| Durable tables loaded | 687,893 |
| Sick nodes that got their actives back | 4,244 |
| Freezes | 177,106 |
| Leaps | 268,667 |
| Steps of most wall clocks | 91,306 |
| Holds that lasted their time | 1,372,676 |
| The same, with an absolute expiry | 534,987 |

## In detail

This describes commit `121f299e`.

### What runs

| Production code | Stand-in |
|---|---|
| The node's step: replicator, gates and waiting replies | The workers, with their sockets and queues |
| Cluster time | Each machine's wall and monotonic clocks. Its timeouts go by the latter. |
| The shards, with the seat tables and commands | Their threads. Inputs and results are late. Some jobs are slow, and later ones overtake them. |
| Restoring a durable table, in one seed of four | Its engine: a crash leaves any state from the last sync on |
| The store: log, checkpoints and loading. Most seeds write runs, and some plain images and deltas. | Its threads, and a disk with one queue for all writes |
| The map, controller, reporter and rebalance planner | Raft: an ideal log whose messages are late, lost or repeated |
| Snapshots that resume, and that wait in files | Those files. Every other snapshot is cut into chunks of one item. |
| In about one seed of six, a gateway's router, which gets half of the requests | Its links, which break, stall, and deliver calls long afterwards. The gateway also restarts. |
| The wire format | TCP: ordered pipes with small buffers, which share each node's uplink and downlink |

| A seed draws | |
|---|---|
| Nodes | 3 to 6 and a spare. One seed in 20 has 7 to 9, and one in 100 has 10 to 16. Seeds 1,000,000,000 to 1,999,999,999 all have 10 to 16. |
| Copies | 3, or 5 in half of the seeds with five nodes or more |
| Partitions and shards | 1 to 16 partitions, mostly under 5, on 1 to 3 shards |
| Bandwidth and disk rates | In one seed of six, each node has its own, down to less than its load needs. They are lifted with the faults. |
| Memory limits | In one seed of eleven, each node has its own, of a few values' size. |

It also shrinks windows,
batches, retention, backlogs, reply memory and tombstone ages down to a few bytes or milliseconds.
Clients pipeline `SET NX PX`, `SET NX PXAT`, `SET IFEQ`, `DELIFEQ`, `INCR`, `GET`, transactions and stale reads to
four keys per partition, on up to five connections to each node. They send to replicas and deposed
actives too. In about a quarter of the seeds they also use a list, a sorted set, and a hash whose fields are held and expire as seats do.

Seeds 3,000,000,000 to 3,999,999,999 have eight storms of freezes and steps, links of up to 30 ms, and wall clocks that differ.
Every other seed uses a random subset of the faults. Some strike right after a request or a map change, and holds are sent right after a clock's fault.

| Of | Faults |
|---|---|
| Processes | Kill, also of all, with `trust_boot_record` in even seeds; a move to another machine, and back to the old one with its boot record; power loss of one, two or all nodes, or in the middle of a write, checkpoint or load; clean stop; slow load; pause; stutter; a stuck shard; one stuck job; a crash loop while loading; two nodes dead; no room for any snapshot; so little memory that keys are evicted, and read back late |
| Clocks | A step of one wall clock, also before the founding; a step of most, by up to decades; a slew of one or of most; a leap or a freeze of all of a machine's clocks; a suspend; a wall clock set right |
| The network | One-way cut; a node cut off from its peers, from Raft or from both; reset; two connections that arrive in either order; late packets; a spoilt batch or snapshot chunk on one stream |
| Disks | Slow; hung syncs; a failed sync; old, empty or corrupt, with or without a reboot, and with at most one such copy per partition until it is proven again. A journal and its durable tables may be lost apart. |
| The controller | Leader change; no leader; a live active declared dead; moves, added and removed nodes, and cancellations |

Four faults take several steps, and time each by what the cluster has just done:

| Fault | Steps | Aimed at |
|---|---|---|
| Half cut off | From ten members on, half of them are cut off together, with all of a partition's copies. | T2 |
| Stranded active | An active stops hearing its replicas and the map, but still hears most members. It is declared dead, and may be paused. Its successor commits a write. A client then reads that key at the old active. | W6 |
| A commit's holders die | A minority of the copies is cut off. The others commit a write, and all die at once. | F4, F7 |
| One of them forgets | The same, and one holder returns early with an old, empty or corrupt disk. | F3, F4 |
| Two of them go back | The same with five copies, and two return early with old disks, on the same boot. They may run on empty disks first. | F4, F9 |

### What is checked

The checks decode the frames and the log's writes themselves. They keep one true history for each
partition, and hold every copy against it.

| Promise | After every step |
|---|---|
| A committed write is on a majority, and stays | A majority has synced it when it commits. No seqno commits in two ways. Each new active holds it. Acknowledgements and election answers name only synced records. A load returns all that was synced. |
| Order, and whole snapshots | No batch on the wire or in the log skips or repeats a seqno, and no resumed snapshot a chunk. After every job, a table's keys equal the true state at its seqno. A visit finds all that was committed when it was asked for. One node's stale reads never go backwards, even over restarts. |
| An error ends only its stream | No sound stream ends in a violation, and no link ends for a stream's fault. Of two links the newer wins. |
| Loading, and exact rollbacks | A loading node reports nothing. Every accept and rollback equals a record-by-record comparison of the two logs. No copy diverges. |
| One end, and nothing after it | On the wire, and as each host is told of it. |
| Credit is conserved | The nodes' books equal the bytes on the wire. Nothing is sent without credit, or returned unspent. |
| Replies | Each request gets one, in time. It is linearizable: a model gives the same reply at a committed state between the request and the reply. One connection's requests to one partition take effect in order, even if they are redone, and none runs behind one that is refused (W9). |
| A stuck partition refuses at once (H3) | Once half of its copies, or of the members, have long been silent, no request waits more than 50 ms. |
| Replies' memory (I4) | Each large reply has a reservation, and together they stay within the limit. |
| The memory limit (D2) | Only a request that may take memory gets `OOM`, only if some node has reached its limit, and it changes nothing. [Filling seeds](#mild-seeds) check more. |

At the end every fault is lifted, and values that fill a node are deleted. Within 60 s, not counting [a bounded time](bugs/new-move-in-tiny-fragments.md) in which fragments flow, the cluster must become healthy, with equal digests, no
reservations or backlogs, and streams and credit at their idle levels. It must take a write on each
partition. Every committed change must then be due to one answered or ambiguous request, or to an
expiry. So a refused request was never applied, and an expired hold never came back.

#### Time

One seed in five is mostly about clocks, and has up to three storms of faults, each on other machines. So are most seeds from 5,000,000,000 to 5,999,999,999. Every seed limits its
clock faults in one of three ways:

| Wrong clocks | Errors | Holds |
|---|---|---|
| Fewer than half of the members', in any way | Up to 10 minutes each | None may end early (T2). |
| Most wall clocks step or are slewed together, beside such a minority | Up to 3 s each, or days to decades | None may end early (T3). |
| Any | Up to 3 s each, or a freeze's length | They may end early once half are wrong. Every other check stands. |

In most of those seeds the right clocks differ too. They are up to 60 ms apart, or a minority is 100 to 400 ms from the rest, or the oscillators drift.
A run is short, so both the drift and the nodes' allowance for it are 50 times the real ones.

- **Not early.** A hold, acknowledged or not, may end at most 100 ms before its time, by the simulation's true time and counted from
  when it was sent. This check reads no deadline and no node's clock. An absolute expiry goes by most wall clocks.
- **Not late.** Until a clock goes wrong, a request must find a hold over from its very millisecond. After that, none that is sent
  over 100 ms after the hold's time may find it, counted from its commit, nor one that follows a write that was. That is waived only from a step back of most wall clocks by under two days,
  or from when half of the clocks are wrong, until the time is mended. A minority of the clocks never moves the lag, except to what a right clock can lead by: the right clocks' spread plus 40 ms.
- **Dated.** A change's time is at most 100 ms before its request was sent, and not after its commit. It may be missing only if
  some clock has been wrong.
- **Fenced.** No request but a stale read is evaluated unless most members have been heard since it was sent.
- **Mended.** After each storm all wall clocks are set right. Within 1.5 s of coming to rest no node may report a clock problem,
  and each one's `TIME` must be within 200 ms. If most clocks were wrong, it has 3 s. Cluster time must not have lost days, nor, unless half of the clocks were wrong, have gained over 100 ms in this storm or lost over 100 ms in all. Each machine must have saved its steady clock. New holds must
  then be granted, end within 200 ms of their time, and be deleted even if nothing reads them.

A machine counts as wrong from its first clock fault to the end of the storm, and after a step of most wall clocks so does one that
reboots before the map has the step. A power loss is a reboot, and any other end of a process is not.
If most members are rebooting at once, and another was frozen in that storm, holds may be late and the lag may rise, by the freeze's length and the delay of that one's answers, until the time is mended. None may be early.
If that majority includes a guess that most had agreed with, only its margin is allowed.

#### Mild seeds

One seed in twelve is *gentle*: it has only moves, one slow disk, one node that is killed or
stopped, or stream violations. There no request may get `TRYAGAIN` or `AMBIGUOUS`, and streams to
the other nodes must stay under 2 s of lag.

About one seed in twenty is *sick*. An active gets hung syncs, a slow disk, late packets, a stutter,
a stuck shard or a crash loop, or it dies together with one of its replicas. That lasts 6 s and more,
and no kill ends it.

- From 3 s on the node must have no active, and no other node may be called slow. Three nodes with
  two dead can decide nothing, so there the map may stay as it is.
- While most members run, each partition that has a majority must take a write meanwhile.
- A node in a crash loop must have its copies rebuilt, if another node can take them. Any other must
  get its active back after healing.

About one seed in thirty is *filling*: its nodes reach their memory limits, and its only faults are moves.
The checks measure the tables themselves, and give the news of a full node 250 ms to travel.

- A partition refuses growth while a node with one of its copies is full, and at no other time.
- A node's data stays within [its bound](../docs/operations.md#memory-and-disk): the limit, a sixteenth more, one table's backlog, and the writes that were on their way.

### Scenarios

A scenario gives the cluster, its load and its faults, and reports what clients saw by the simulator's clock.
It has production's settings, and all the checks above still run. Use one to test a promise about time,
since its figures do not depend on how busy the machine is.

```rust
let outcome = Scenario::new(8, 16)                        // nodes and partitions
    .load(Load::writes(0..16))                            // or: .pool(workers, value_bytes)
    .fault(1_000, Fault::PowerLoss, 0, 5_000)             // at 1 s, on node 0, for 5 s
    .rates(0, 1, Rates { uplink: 5_000_000, ..Rates::UNLIMITED })
    .run(seed, 6_000)?;
assert!(outcome.loads[0].longest_gap() < 2_000);
```

For each load the outcome has the longest gap of any partition, the latencies and the failures. It also counts handovers and elections,
and says when each node was called slow and when it lost its last active. `.traced()` prints every step.
`testing/sim/tests/scenarios.rs` has kills, silent failures, slow disks, narrow networks, three regions (`.sites([12, 55, 65])`), five copies (`.copies(5)`) and a full node (`.memory_limit(..)`).
`.handicap(..)` gives a node late syncs, lost packets or less CPU.

Clients here always know the newest map, a new Raft leader takes at most 300 ms, and processors are never short.
So real gaps are longer, and each promise about time also has a test on real processes.

### What it leaves out

- Raft has [a simulator of its own](../docs/testing.md#the-control-planes-simulator). TLS, the client port, observers, scripts, sets, streams and real threads do not run here. A collection has only a few rows, so none spans two blocks.
  Nor does `verify`. Fair shares (I3) run, but are not judged.
  Their tests are [below](#outside-the-simulator).
- Memory is the tables' data. The allocator and buffers are not modelled, so the bound on the whole process is tested only on real nodes.
- Only links use bandwidth. Clients and Raft use none, and no packet is lost. Disks limit writes but not reads, and checkpoints run without their pacer.
- A seed that needs a forced election fails. One scenario forces them, where the copy that is left has every commit. None loses writes.
- Gateways' sessions are not counted as memory, and no seed has both a gateway and a memory limit.
- Only observers can open a stream to a loading node, so a scripted test covers that refusal.

### Outside the simulator

These parts have tests of their own. Names such as F5 are those of the [rules](../docs/architecture.md#rules).

| Part | Command |
|---|---|
| Raft, and voters that forget (F5) | [Its own simulator](../docs/testing.md#the-control-planes-simulator); `cargo test -p braidstream-control` |
| Restarts, beside old folders and other machines (F9), and reverted machines (F10) | Both simulators; chaos; `cargo test --test identity restarts`; `cargo test --test identity heard_marks` |
| Founding, restore drills, moves to new addresses, slow lookups, idle connections (N1, N2) | `cargo test --test identity` |
| Lost files, bad sectors, and a log that cannot be written | `cargo test --test surroundings` |
| Nodes and data folders of another application (N2) | `cargo build && cargo test --test ledger strangers` |
| A panic costs one request, connection or copy (I7) | `cargo test --test panics`; scenarios `rebuilds` |
| TLS and passwords | `cargo test --test access --test tls`, `cargo test -p braidstream-net` |
| A [named user](../docs/operations.md#users) reaches only its own commands, keys and channels | `cargo test --test access users -- --include-ignored` |
| The client port, with its limits | `cargo test -p braidstream-seats` |
| [Keys on disk](reads-from-disk.md#keys-on-disk) (D4) | The simulator; `chaos --memory-limit --sold`; `cargo test --test memory on_disk`; `cargo test -p braidstream-seats --test table` |
| Commands do the same in memory and on disk, and no script harms a node | `cargo test -p braidstream-seats --test differential seeded`; `fuzz/requests` runs that for 20 minutes under AddressSanitizer |
| The [memory limit](../docs/operations.md#memory-and-disk) on every copy, and moves that wait for room (D2) | `cargo test --test memory`, and `cargo test -p braidstream-cluster memory` |
| Scripts, hashes and `WATCH` | `cargo test -p braidstream-seats`, `cargo test --test slow_requests --test routing` |
| A restore has [exactly the writes](../docs/backup.md#what-a-restore-gives) acknowledged by its time | `cargo test --test backup` |
| An import has the source's keys and expiry times | `cargo test --test import -- --include-ignored` |
| Data folders of earlier releases open | `cargo test --test old_data` |
| Observers and `tail` | `cargo test --test tail`; scenarios `observers` |
| Stopped partitions hold no request (H3), and a cut-off node sends its clients away (H5) | `cargo test -p braidstream-sim --test scenarios`; `cargo test --test routing maps` |
| Losing a rack or a site | `scripts/sites`, `cargo test --test identity racks`, `cargo test --test identity lost_site`, and for any layout `cargo test -p braidstream-cluster racks` |
| Five copies, changes of their number, and preferred racks (M4) | `chaos trials --pairs`; `cargo test --test identity five_copies`; `cargo test -p braidstream-cluster policy` |
| Forced elections that lose writes; adding and removing real nodes | `cargo test --test cluster` |

### Mutations that other checks catch

`scripts/mutations` applies each entry of the files in `testing/mutations/` to a copy of the tree, and
runs the simulator or the named test. `--check` only tests that the entries still match the code.
A check that is *redundant* has another behind it, so removing it alone breaks nothing.

The simulator catches every mutation but these, which are left to other checks:

| Rule | Mutation | Caught by |
|---|---|---|
| W2 | Requests are admitted before the branch commits | `inherited_prepares_wait_for_a_majority_and_cannot_be_aborted` |
| W6 | A read survives another node's reign | Redundant: the node refuses the read in the step that it learns of another active |
| S1 | Committed records are dropped without a forced election | `committed_records_are_discarded_only_after_a_forced_election` |
| S6 | A slow consumer keeps its place in memory | `a_consumer_that_returns_no_credit_delays_no_commit_and_grows_no_buffer` |
| S9 | A loading node does not say so | `a_loading_node_answers_no_election_and_refuses_streams_retryably` |
| F2 | An appointment passes to the next incarnation | Redundant: registering has already raised the epoch |
| F4 | Two empty copies do not stop an election | `an_empty_and_a_damaged_copy_wait_for_the_operator` |
| M1 | The old copy is dropped before its replacement is in step | `the_old_copy_is_kept_until_its_replacement_holds_the_branch` |
| M1 | The witnesses' epoch is kept when the joint phase ends | Redundant: the joint epoch's branch is by then committed on the new witnesses |
| M2 | A handover does not wait for the successor | `a_handover_is_drained_only_when_the_successor_has_synced_the_final_seqno` |
| M2 | The pause has no time limit | `every_way_out_of_a_handover_ends_the_pause` |
| T2 | A founder counts only once it runs | `the_first_founders_to_run_start_no_hold_alone` |
| T3 | A node that catches up goes by most wall clocks | `a_step_forward_of_all_wall_clocks_moves_no_steady_clock` |
| T3 | Any small step forward is followed | `a_small_step_forward_is_not_followed_even_after_a_freeze` |
| T3 | An added node counts before it has a copy | `an_added_node_counts_and_votes_only_once_its_clock_agrees_and_it_has_a_copy` |
| T3 | Those that break the rules for a wall clock that went back, for a doubt about the lag, for impossible dates, or for what `status` says | Each has its test in `crates/node/src/time/keeper/tests.rs` |
| T1, T3 | Those that ignore the leads that the map records | [Their own tests](clock-leads.md#tests) |
| D1 | A deleted copy's next image is a delta | `a_copy_that_was_deleted_writes_no_delta_on_its_old_image` |
