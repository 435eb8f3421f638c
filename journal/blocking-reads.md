# Blocking reads

## The problem

BullMQ, Celery and a stream's consumers all wait for work with `BZPOPMIN`, `BRPOP` or `XREADGROUP BLOCK`. Each of them failed here.
But the node answers every request within 2 s, may evaluate it several times, and may drop the result. A wait fits none of that.

## Where to wait

| Option | Verdict |
|---|---|
| Poll from the port | It costs a replicated read for each waiter and period, and keeps no order. Not built. |
| Park the request in its shard | Flows, lanes, deadlines and rule T2's question about the time would each need a case for it, in code that every application shares. Not built. |
| Serve waiters inside the push's own change, as Valkey does | It saves a commit. But one request would answer for several connections, share its limits with them, and have to give them back whenever its evaluation is dropped. `tail` would never see the element. Not built. |
| **A series of ordinary requests, with a queue in the table** | Kept. The node is unchanged, so a pop is a write and a nil is a read under the rules that exist (W8). |

The price is a second commit between a push and its pop, in which a plain `LPOP` can take the element.

## What makes it safe

- **One attempt at a time.** Sending the next as soon as the last was evaluated would be quicker. But the end of a tenure has both redone, and each could then pop.
- **The turn is checked at evaluation.** Lanes reorder connections, so sending in order only makes the check pass nearly always.
- **The end of a tenure wakes everybody.** That one hook covers moves, lost majorities, and an aborted pop whose element comes back. The port watches no map.
- **Being due is a mark on the waiter, which only its own attempt clears.** The first plan kept a count of elements for each queue. A dropped `LPOP` would have set that to 0, and left a waiter asleep.
- **The timeout sends one more attempt.** A nil from the port's timer could come from a node that was deposed long before.
- **`$` is fixed by the first confirmed reply.** An id taken at evaluation could be that of an entry that is then aborted.

A seeded simulation in `seats/src/blocking/tests.rs` reorders, drops, repeats and refuses attempts, and `tests/orders.rs` beside it tries every order of five events. `testing/mutations/blocking.toml` breaks five parts of the rule.

## One owner

A waiter's state was first spread over its connection, its own lock and its table's queues, and it had a place only between two evaluations. [Five bugs](bugs/x60-waiters-without-an-owner.md) came of that.
Now each partition has one `Lines`, under one lock, which the port and the table share. It holds all that changes about a waiter, from arrival to end, and ignores any event of a waiter that it does not hold.

| Event | Who reports it | Effect |
|---|---|---|
| Arrival | The port | It gets its place and its deadline |
| Evaluation | The table | Its rights and its turn are checked. It keeps its place |
| Its pop is staged | The table | It leaves, and the next is woken |
| The tenure ends | The table | It gets its place back, and all are woken |
| The last reply, or any error | The port | It is forgotten |

## How many to wake

Waking only the first waiter is the simplest way to keep order. But a worker that was served comes back behind the others, so a backlog never dissolves the queue,
and every job waits for a question about the time of its own. Waking everybody makes one push cost an attempt for each waiter.
So a write wakes as many as it can serve, up to 128, and each that leaves wakes the next.

`scripts/blocked-workers` gave these rates for one list with 200 workers, on three nodes that shared a 32-core machine with the load. The runs alternated.

| `WAKE_WINDOW` | Jobs/s, in three runs |
|---|---|
| 1 | 3,434, 3,389, 3,441 |
| **128** | 26,130, 25,786, 24,437 |

No other window was tried, and Valkey was not timed beside it.

A table on which nobody has waited pays one test for each request. `scripts/yardstick --flat-out --duration 10` gave 658,000, 754,000 and 689,000 writes/s before the change,
and 699,000, 752,000 and 709,000 after it. That shows no loss, but the spread is too wide to rule out one of 3%.

## A wrong guess

We took a needless attempt to be harmless, and let it run the command. The comparison with Valkey, with eight clients, broke that within 80 requests.
A client waited in `BZPOPMAX b z`, `b` became a list, and another waiter's error passed the turn on. The first client got `WRONGTYPE`, and on Valkey went on waiting.
Now only the first attempt runs the command regardless. The others first look whether there is anything for them.

## `KEYS` and `FLUSHALL`

One change that empties a table would be atomic and quick. It would also be a new effect for replicas, partial snapshots, runs, `tail` and backups.
So a flush deletes a page of a scan at a time, with the effects that exist. `KEYS` counts first, so that its refusal is quick.

## Many workers on many queues

A tester (a model) had 1,000 workers wait on the same 100 queues with a timeout of 2 s, which overloaded their partition. Each attempt looked through 128 waiters for each key, for one that was due.
The lines now keep the set of those that are due, and look only if one of them can be sent. In one run each, on three shared cores, the node went from 67% of a core (0.7.0) to 39% (a development build). Neither run had errors.

Of 2,500 workers that only waited, 711 were closed, since each key of each was charged 1 KiB. That was right for a key that nobody else waits on, whose lines were a tree with one entry.
Charging only the first waiter would let the rest hold that memory uncounted once it has left. So the tree became a sorted vector, and the charge is 384 bytes: none are closed, and the node counts 97 MiB where it grew by 42.
