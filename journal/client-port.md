# The client port: batches, order and push-back

## The problem

A node has one data thread, with about a microsecond for each write. A socket read and a write cost
several times that, so an unpipelined client must not be served there. Replies also come back in
commit order, which differs between partitions, while RESP needs them in request order.

## What was built

Port threads own the sockets, and parse and check requests. They send the data thread flat programs
in recycled batches, and wake it only if it has said that it is going to sleep. Each connection keeps
a place per request. A reply that is early is parked in one buffer per connection, which is compacted
when three quarters of it are dead. A thread writes to each connection once per round of its loop.

`cargo bench -p braidstream-seats` drives one port thread with `SET NX PX`, in front of an engine that
answers each batch backwards. The machine was a 32-core AMD EPYC with a load average of about 24 from
other work. Three runs, alternating with the variant below:

| Connections x depth | Requests/s | Port CPU per request |
|---|---|---|
| 16 x 256 | 4.25M, 5.23M, 5.12M | 234, 191, 194 ns |
| 200 x 16 | 1.69M, 1.62M, 1.65M | 593, 618, 597 ns |
| 4,000 x 1 | 116k, 100k, 134k | 8.8, 10.2, 7.6 us |

So unpipelined traffic is bounded by the kernel, and needs more port threads, not a faster parser.

## Trusting a short read

Edge-triggered polling is usually paired with reading until `WouldBlock`. The port stops at a short
read, unless the peer has hung up. The alternative is one line in `Socket::read`, and was not
committed. Under `strace`, 12,000 unpipelined requests took 12,000 reads and 12,000 writes, against
24,001 reads with the alternative.

The guess was that this would show in the CPU time. It did not: the alternative took 8.2, 8.2 and
8.0 us per request at 4,000 x 1, inside the noise of the row above. The short read stays because it
does less, and costs one flag.

## Push-back

These were reasoned, and are tested, but no alternatives were timed.

- **Stop reading, do not refuse.** `TRYAGAIN` under overload would make clients send more. With a
  bound on requests at the engine, the excess waits in the clients' sockets.
- **A generous bound on unread replies.** Stopping at a few kilobytes deadlocks a client that writes
  its whole pipeline before it reads. The port reads on up to 64 MiB, and closes a client that is
  still stuck 10 s later.
- **A window that follows the size of replies.** 4,096 requests for a large value are a few kilobytes
  in and gigabytes out. Each connection keeps a moving average of its replies, which starts high, and
  its window shrinks to match. A client that turns abruptly from small replies to huge ones outruns
  the average for one window. The port then bounds only its own buffers, by closing the connection.
- **A reserve for idle connections.** Without it, a few deep pipelines would put a health check or an
  admin command at the back of their queue.

## In detail

This describes commit `121f299e`.

### Connections

A connection counts against `max_connections` from its first command after logging in. Connections that have not got that far use the
free places, and 32 to 256 spare ones. When those run out, the oldest such connection is closed. While
a node is refusing new clients, it also closes any connection, other than a subscriber, that has been idle for 30 s.

When many TLS clients connect at once, the newest handshake runs first. Handshakes have their own threads, so requests do not queue behind them.

### The limits on connections

[commands.md](../docs/commands.md#limits) has the limits on keys, values, requests and scripts.

| What | Limit | Past it |
|---|---|---|
| Connections to a node | `max_connections` | `ERR max number of clients reached`, as the reply to the first command after logging in |
| A request before `AUTH` | 16 KiB | Protocol error; the connection closes |
| A connection's unanswered requests | 4,096, and 32 MiB with their expected replies. While its requests are refused for waiting too long, as few as 16 are run at a time, and those that have waited 1 s are refused. | No more start until there is room, and the node reads only about 2 MiB ahead |
| Replies over 4 KiB that are not yet sent | 64 MiB for a connection, 256 MiB for a node | Requests wait, and get `TRYAGAIN` after 1.5 s |
| Unanswered requests on a client thread | 32,768, and 64 MiB | Connections are read in turn. Those with little outstanding go first, up to twice the limit. One with nothing outstanding may always start a request |
| Replies that a client has not read | 64 MiB | The node stops reading that connection, and closes it after 10 s without progress |
| All of a node's other buffers for clients | 128 MiB plus a twentieth of `memory_limit` | The connection that holds the most is closed |
| Cached scripts | 10,000, and 64 MiB | Those not run lately are forgotten, and get `NOSCRIPT` |
| A client's or library's name | 1 KiB | Error |

A node starts to save memory before it reaches two of those limits:

| When | The node |
|---|---|
| Large replies take over 192 MiB, and a connection that has none is waiting for room | Closes connections that hold a large reply and have read nothing for 0.5 s. That can hit a client that reads at under 300 kB/s. |
| The other buffers are half full | Reads requests of over 128 KiB one at a time on each client thread, and only while under 8 MiB of them are unanswered. Shorter and older ones go first, and slow senders are passed over. |
| They are three quarters full | Waits for those slow senders for up to 250 ms of each second. The two limits on a connection's bytes fall to an equal share of the remaining room. |

### The limits on subscribers

| What | Limit | Past it |
|---|---|---|
| What one request publishes | 1 MiB, on channels of up to 64 KiB | Error, and the request has no effect |
| A connection's subscriptions | 4 MiB, counting 256 bytes and the name for each | Error |
| Patterns | 4,096 different ones on a node, of up to 256 bytes | Error |
| Messages that a subscriber has not read | 64 MiB, or [its share](#the-limits-on-connections) when buffers are short | It is closed |
| Messages and events that a node has yet to match with subscribers | 64 MiB, and 32 MiB of keys in one request's events | All its subscribers are closed. No write waits. |
| Messages that another node has yet to take | 4 MiB | A connection that publishes 16 KiB more starts no request until that node has caught up |
| The same, if that node does not answer, or many publish at once | 40 MiB | They are dropped, and that node closes its subscribers |

`PUBSUB` (`CHANNELS`, `NUMSUB`, `NUMPAT`, `SHARDCHANNELS` and `SHARDNUMSUB`) describes the subscribers of the node that is asked.

A message is tried only against the patterns that begin as its channel does, so start a pattern with fixed text.

### phpredis

- **phpredis 5.3.7 must log in as `phpredis`**, with any password if the cluster has none. Otherwise it crashes when it is redirected to a node that has been added or has
  come back, because it [expects to have seen that node](https://github.com/phpredis/phpredis/pull/2552) as a replica in `CLUSTER SLOTS`. For this login, each active lists itself and the nodes with no actives as its replicas.
- `rawCommand` follows no redirection, and throws once its slot has moved. Send `SET NX GET` and `SET IFEQ` through `eval`.
- Make new clients after you add a node. An older client can still crash if the added node redirects it to another that it does not know.
- When slots return to a node that has restarted, an older client [may loop for 2 s and throw](bugs/new-phpredis-shuns-a-restarted-node.md).
- phpredis returns `false` for an error, as it does for nil. So for this login **every refusal and unknown outcome throws**: `TRYAGAIN`, `UNAVAILABLE`, `AMBIGUOUS`, `CLUSTERDOWN`, `OOM`, `NOPERM`, a full node and a passed limit.
  The exception does not say which, so assume that the request may have been applied. `INFO errorstats` counts them by kind. On the wire they are a `MOVED` with the error's code in place of an address.
- `keys()` throws too when it is refused, with a warning. `keys()` ends PHP if a node is unreachable, so prefer `scan()`.
- A command's own error, such as `WRONGTYPE`, `NOSCRIPT` or a mistake in a script, is still `false`, as on Valkey. Use `eval`, not `evalSha`, and have scripts return 1 for success.
- **Use scripts: this login is refused `MULTI`**, and `multi()` throws at its first command. If a node fails in the middle of a transaction, phpredis [sends the remaining commands to another node](bugs/new-phpredis-splits-a-transaction.md), where they would run outside it.
  For [watched transactions](../docs/clients.md#watch), make a second client with the login `phpredis:watch`, which writes in no other way.
- With persistent connections, leave `redis.pconnect.pooling_enabled` on. Otherwise a new client inherits the old one's connection, with any reply that came too late.
