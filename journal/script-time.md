# Job queues with no settings

## The problem

Celery stranded jobs under the default login, and BullMQ repeated or stranded them beside a backlog. Both seemed to work until then. We tried each on 0.7.0, with one node and with three:

| Set-up | What happens |
|---|---|
| Celery with only a broker's address | The first `delay()` raises `CROSSSLOT`. The worker exits at its start, with that or `MOVED`. |
| BullMQ with only a connection, plain or for a cluster | The first `add()` raises `CROSSSLOT`, the worker reports it, and no job runs. |
| BullMQ with a `{tag}` in the queue's name | It works, until one script has over 50 ms of work. |

So with no settings at all, both already failed at their start. The danger is in half of the settings.

## Celery

The example's transport now tries `WATCH` before it consumes, and exits if that is refused. Producers are not checked, since they never put a job back.
Celery's own transport, given a prefix with a tag and that tag's node, still strands jobs under the default login. Its first `WATCH` comes only then.
It names only redis-py, so a node could know it by its keys' names alone. We built both ways, and took both out:

| Way | 40 jobs through a worker's restart | A worker that ends idle | Against it |
|---|---|---|---|
| Allow `WATCH` of one key that ends in `unacked` (`799c69a6`) | All are done | Works | Any program's key of that name can lose its watch in silence. |
| Refuse the write of `unacked_mutex`, a lock that a worker takes as it starts (`7518cb72`) | The worker fails before it does a job | Fails | It stops test suites that work today, and checks the name of every key that is written. |

Both names can be configured, so neither is complete. That transport also fails at the first move, so production needs the example's anyway. The stranded jobs stayed in `unacked`, and the worker logged the refusal.

We then took the first way after all, with one more condition: **the transaction must have an `HDEL` of that key**, as both of Celery's do. Any other program gets the usual refusal at its first `EXEC`, so it cannot come to rely on the watch.
A lost watch there puts a job back twice, which Celery allows. The second way lost on reading its transport again: only a worker with an event loop takes the lock at its start. Others take it once they are idle, with jobs in hand.

A key that `unacked_key` has renamed is still refused. Its `WATCH` has the bytes of one that guards a seat, and the node must answer before it sees more. The example's transport exits at its start then.

## BullMQ

| Way | Against it |
|---|---|
| A higher limit for all | Any client could hold a table thread for that long. |
| More time for a script that has just been stopped | The same, from its second try. |
| Recognise BullMQ's scripts | They change with each release. |
| Refuse BullMQ's first script to the default login | It stops every small queue that works today, and at most would lead to the 1 s below. |
| The rule `script-time=` for a user | The operator must make the user. |

We built the last. It also raises the limit on a request's work by the same factor, which the search for stalled jobs meets first on a fast machine.
The most is 1 s, since a request must be answered in 2. So the threshold moves, and does not vanish: the manual keeps its recipes for larger backlogs.
`check_backlogs_with_more_time` trims 40,000 jobs by count, and takes back 2,000 stalled ones, with no recipe for either.

We expected twenty times the time to take back twenty times the jobs. But each is searched for in the list of active jobs, so the cost is quadratic.
In a development build on a crowded machine, 2,000 took 334 ms, 3,000 passed, and 4,000 did not fit in 1 s.

## Time for progress

In 0.8.0 the manual's user had 1 s, and [BullMQ failed good jobs](bugs/y39-backlogs-stop-job-queues.md) beside 200,000 finished ones. The argument below had two holes.

- Something does tell most of BullMQ's scripts from an endless one: they delete keys as they go, and a change has room for only so many.
- A script need not end within the 2 s. Its node answers `AMBIGUOUS` and goes on, and a gateway then fetches the logged reply, for up to 10 s.

| Way | Outcome |
|---|---|
| Make the script fit in 1 s | With 100,000 jobs on crowded cores it did not, and Valkey took 2.4 s there. Lua's table of strings and its collector took 27% of the time, and no function of ours over 7%. |
| Allow `script-time=8000` | Not built. An endless loop would stop the partition for 8 s, every operator must change the user, and 0.8.0 cannot read that rule. |
| **Give the extra time again for each 40,000 keys deleted** | An endless loop still ends after 1 s, unless it deletes as many that it did not make. Users with the usual 50 ms get nothing. |

The limit remains for scripts that search much and delete little: taking back over about 3,000 stalled jobs, and `clean` of a long queue of waiting ones. It also remains past a change's 16 MiB.

## Why no limit is enough

Take two scripts that have each run for as long as their login allows. One is BullMQ's, and would end a moment later. The other never ends. Nothing tells them apart in general, and the second must be stopped, since it holds its partition and every request is answered in 2 s.
BullMQ's script does a whole backlog's work, so for every limit there is a backlog that passes it. Refusing BullMQ under the default login would only move that to 1 s, and would stop small queues at an upgrade.

So this is a limit, and no wrong answer: the script is undone, its error says why, and every job stays in its list until a recipe takes it back in batches.
BullMQ's own reaction to an outage is [a quirk](bugs/new-bullmq-fails-good-jobs.md), which no reply can change. `check_no_settings` shows for both libraries that they fail at their start with only an address.
