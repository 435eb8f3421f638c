# How the simulator judges a run

[docs/simulator.md](../docs/simulator.md) says what it does. This is why.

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
