# Following changes from outside

A consumer needs what a replica needs: resuming by history, rollback of uncommitted records, credit,
and snapshots when it is far behind. So `tail` is a replicator whose state is a queue of events, and
whose "disk" is the application. The nodes have no second protocol. We did not build the alternative,
a subscription on the client port, since it would repeat all four.

## Changes, not snapshots, after a failover

Reading the library before the first run showed three ways in which an observer would have fared
badly. Each has a test in `crates/replication/tests/scenarios/observers.rs`.

- An active frees a record once every open stream has it. An observer learns of a new active by
  polling, so it would have arrived late, and been sent a snapshot, after nearly every move. Now a
  node counts its observers, and keeps records while one is missing, for up to 10 s after it leaves.
- A replica acknowledges its last record, but an observer saves only its commit point. After a
  restart it would have asked for records that it had acknowledged. It now acknowledges the commit point.
- Over its memory budget, a node dropped whole tails. A stuck observer could thus push a briefly
  slow replica into a snapshot. Now records that only observers need go first.

## The output file

The position file holds the output's length, and a start cuts the output back to it. The alternative
was to read the lines past that length and move the position forward, which would never withdraw a
line from a reader. But lines that were not synced can have holes after a power loss, and they do not
say which branch they are on. We did not build it.

The position keeps one branch for each partition, not the whole history of up to 64, because it is
rewritten with every batch. A committed branch is in every later active's history, so one is enough.

## A wrong guess

We reasoned that a full image may swallow whatever its partition had not yet delivered, since it
covers all of that. The forced-election test then failed, in 11 of 24 runs: the image also swallowed
the marker that says that seqnos start again. Each partition's queue now outlives the states that
the replicator replaces.

## Speed

The figures are in docs/tail.md. Earlier ones were taken on a busier machine, and `tail` kept up with little to
spare: in two further runs at that rate the cluster itself fell short, and in one of them the lag
reached 2.1 s. A profile of that run had the writing thread at about 60% of a core. Escaping strings
was the largest item, at 19% of the process. Formatting, writing and syncing take turns on that
thread, so overlapping them is the next thing to try.

At 200,000 writes/s, with a load average of 37 to 76, the writes' p99 was 46, 442 and 197 ms with no
`tail`, and 76, 319 and 151 ms with a stuck one. That is noise too. The firmer evidence that a stuck
consumer delays no commit is the scenario tests, which run under virtual time.

## Under chaos

`tail --output` followed `braidstream chaos --rate 10000 --partitions 512 --keep` (seed
15554472911539487980) through 30 faults, and was itself killed with SIGKILL three times. It wrote
274,454 changes, 512 full snapshots and 168 partial ones, all in order. We reopened the cluster's
data, resumed `tail`, and read every key with `SCAN`: all 17,574 matched the replayed output.
A second run, after the fix above, with seed 11962235846847811711 and five kills, matched on all
18,601 keys.
