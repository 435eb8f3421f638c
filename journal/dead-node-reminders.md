# Telling clients about a dead node

## The problem

Several Redis Cluster libraries fetch the slot map only after a `MOVED`. A killed node sends none, so
they go on dialling it, although the cluster has long since failed over.

## What was tried

`tests/clients/run` kills one of four nodes under four libraries, and times each one's first sale on
that node's slots after its last error. It cannot see less than 0.1 s.

| Survivors send a `MOVED` to themselves | node-redis 6.4 | Blocking redis-rs 1.8 |
|---|---|---|
| Never (1 run) | 5.8 s | Not within 60 s |
| Once per connection (3 runs; commit `86bff49`) | 0.1 s | 0.1 s twice; once not within 60 s |
| Six times, with gaps doubling from 250 ms (10 runs; commit `1f7e3ae`) | 0.1 to 0.2 s | 0.1 to 0.2 s |

The wrong guess was that one reminder is enough. On a `MOVED`, redis-rs asks the first connection in
its hash map for the slots, and gives up if that fails. If that is the dead node's, and the client has
not yet found it dead, every survivor's reminder is spent for nothing. That explanation comes from
reading its source. A survivor whose map is a moment behind would waste a reminder in the same way.
Repeating covers both.

redis-py and ioredis recovered within 1.5 s in every run, and get no reminder.

## Where a reminder may go

Only to a request that is alone on its connection. A library that gets `MOVED` in the middle of a
pipeline either resends all of it, applying the rest twice, or resends that one command out of order.
The cost is that a connection that only ever pipelines gets no reminder.

## One at a time for go-redis

go-redis 9 handed `MOVED` to an application. By its source (`isBadConn`), it closes a connection whose
`MOVED` points back at the same address. Its next try then takes another from the pool, which had a
reminder of its own waiting, and by default it tries four times. So a node now reminds a host's go-redis
connections 100 ms apart. The gap is for each host, since one for the node would take minutes to reach
thousands of processes. This was not run against go-redis.

## A failure that was not ours

Three more runs stopped at the rebalance, because redis-rs's blocking `cluster_pipe` returned `MOVED`
to the caller. It does the same on Valkey 9.1 after `CLUSTER SETSLOT`. The flow now sends its pipelines
through the async client, and still may see no error.
