# Telling clients about a dead node

The reminders described here are gone: they [reordered writes](bugs/k34-reminder-reorders-writes.md). The libraries' own settings replace them.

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

## A frozen node

A frozen node closes nothing, so only a timeout frees a worker. With timeouts set, valkey-glide, phpredis and redis-rs still
went back to it for the 20 s that we waited, and valkey-glide did so with `periodic_checks` at 1 s too. They fetch the map after a `MOVED` or
a lost connection, and a timeout is neither. A new client gets a map without that node, so the flows make one.

node-redis's `socketTimeout` also closes idle connections, and while all workers waited, those to the live nodes were idle. Their
replacements had seen no failover, so they got no reminder, and it took 4.3 s. With `pingInterval` it takes 2.5 s.

The driver first took the time until each worker had sold on the failed node's slots. On two busy cores that gave 2.0 and 2.1 s for a
kill, but a worker picks those slots only one time in four, so it also counted sales elsewhere. It now adds each worker's longest
wait to the library's first such sale. redis-py, which by default fetches the map once a second at most, got a shorter interval at the same time.

## phpredis crashes on a node that it does not know

When the frozen node returned, phpredis 5.3.7 died of a null pointer under `cluster_send_command`, in every run. On a `MOVED` to a node
that is not in its map, it walks the old owner's list of replicas, which does not exist if `CLUSTER SLOTS` named none
([its issue 2323](https://github.com/phpredis/phpredis/issues/2323)). A new client every second did not avoid it. A node cannot treat it
differently, as it sends no `CLIENT SETINFO`. Listing replicas for everyone would show each node as both master and replica. That was not tried.
