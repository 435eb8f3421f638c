# Unpipelined clients: the kernel is the limit

## The problem

With 800 connections a node and one request on each, the kernel takes about 40% of a node's time. The target was 1.6 times the rate of 0.5.0, with 8 nodes on 8 cores.
**It was missed: nothing here raised the rate.**

## The roofline

`cargo bench -p braidstream-net` has one thread answer 800 connections over loopback, and do nothing else. On an idle 32-core AMD EPYC virtual machine that takes 9 us a request.
A whole write takes 33 us, over its three copies. So a kernel that cost nothing would give about 1.4 times the rate, or 1.6 by the profile below.

One profile of three nodes on two cores of a busy machine, as shares of all their time:

| | Unpipelined | Pipelined |
|---|---|---|
| Port, in the kernel | 37% | 5% |
| of that, sending | 26% | |
| of that, receiving | 10% | |
| Port, its own code | 10% | 5% |

Over loopback the sender also runs the receiver's TCP stack, which is 18 of those 37 points. `strace -c` showed no read that failed, and hardly an `epoll_ctl` or a wake-up:
[0.5.0 already batched those](client-port.md). Only TLS still read until `EAGAIN`, and no longer does. That was not timed.
No function of the port had over 0.5% of the pipelined profile, so parsing and encoding were left alone.

## io_uring

Three runs on the bare sockets, in microseconds of CPU for a request:

| epoll, `recv`, `send` | epoll, with reads and sends batched by io_uring | Multishot receives and batched sends |
|---|---|---|
| 9.0, 8.8, 9.2 | 7.6, 7.4, 8.0 | 8.1, 6.8, 7.3 |

The cost is in TCP, and not in entering the kernel. The best design saves about 1.7 us, or 5% of a write. It would need a second path, since containers often forbid io_uring,
and a standing receive takes away the port's way of pushing back, which is to stop reading. So it was not built into the port. `722d4fd4` has the benchmark.

## What was tried in the port

`scripts/yardstick PROGRAM --flat-out --duration 5 --pipeline 1 --connections 800`, three runs each, in turn, on the idle machine. Each row adds to the one above.

| | Thousands of writes/s | Median latency, ms |
|---|---|---|
| 0.5.0 | 231, 253, 236 | 29, 45, 57 |
| Before these changes | 236, 231, 232 | 57, 37, 31 |
| One packet for a transaction | 232, 221, 226 | 22, 23, 20 |
| Prefetching | 244, 221, 215 | 26, 19, 25 |

- **One packet for a transaction.** The port answered `MULTI` and the queued commands at once, and `EXEC` later. Now they leave together. In one run at 10,000 writes/s that cut the packets from 3.4 to 3.1 a request.
  We expected some percent of the rate, and it was 2% lower, within the noise. It stays for the packets, which limit some networks.
- **Prefetching** a connection's state before its read and its answers gained nothing. `81f61e19` has it.

## What to try next

The p99 was 0.6 to 1.1 s in every run, far above the median, so most of the load's backlog stands in a few queues. We did not find out whether one node's thread is the limit there.
Over half of the time is outside the port, where small batches cost more for each write. And a machine with a real network card would not charge the node for its clients' receiving.
