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
