# A load that checks every answer and still keeps up

The load shares a machine with 8 nodes. To send 3 million on-sale writes a second on about 6 cores it
may spend 2 µs on each, checks included, and a minute of that sells about 100 million seats. Recording
a history and checking it afterwards, as `chaos` does, fits neither budget. That was arithmetic, not a
measurement: only the design below was built.

All figures here are single runs on a 32-core machine that other builds and tests were using (load
average 10 to 57).

## Ask only questions that have one right answer

Each thread owns its seats, and computes keys and values from the seed and a serial number. A seat
costs 4 bytes, and a live hold 32.

- A buyer asks only for seats that are certainly free, so a refusal is wrong.
- A rival asks for one that is certainly taken, with free seats beside it. A grant is a double hold.
  The free seats go back on sale first, so a hold that was half applied shows at once.
- A hold is certainly there until its send time plus its lifetime, and certainly gone after its
  answer time plus its lifetime, with 250 ms of slack each way. In between, both answers are right.
- A request with an unknown outcome may be applied at any later time. A seat that such a request
  could still take is never sold again.

The price is that two buyers never race for one free seat. `chaos` covers races.

The plain workload overwrites hot keys from many connections at once, so the last write sent need not
win. Each value names its version, and two counters per key tell which versions had ended before an
acknowledged write began. Reading one of those back is a lost write. On a hot key that check is
coarser than a full history; on a key with no overlap it is exact.

Three things were left open by the workload's definition, and are now fixed: a buyer decides 0.2 to
2 s after the grant; a confirm or release takes the place of a new buyer in the Poisson stream, so
`--rate` is writes; and hash tags do not depend on the seed, so every run loads the nodes alike.

## Cost

A thread sends at most every 400 µs, on one connection to each node, taking them in turn.

| Run | Writes/s | Load's CPU a write |
|---|---|---|
| Flat out on 2 threads, 8 Valkey nodes without disk | 993,000 | 0.97 µs |
| 3 million/s offered on 6 threads, Braidstream, 10% read back | 1,022,000, the rest shed | 1.25 µs |

One thread held 500,000 writes/s and was busy for 77% of the time. No server answered 3 million writes
a second in these runs, so that rate is an extrapolation. The pace adds up to 0.4 ms to a measured
wait on each side, sending and receiving, and is counted against the server.

## Wrong guesses

- **A fixed 10 ms between retries.** A Valkey cluster restarted under 50,000 writes/s met 1.4 million
  retries in one second. A request now rests for a sixteenth of its age.
- **One thread per 400,000 writes/s, always.** Without pipelining a write cost the load 16 to 19 µs,
  and at 60,000 writes/s its single thread was the limit. Such runs got a thread per 25,000,
  which was [still too few](slow-requests.md#the-load-generator). Now it is 12,500, and 200,000 with pipelining.
- **Waiting for a silent node.** Pausing a node for 3 s read as an outage of 3,040 ms, because the
  requests in flight waited for it, although its slots had long moved. The load now gives those up,
  as unknown outcomes, once the node has no slots. The same pause then read 937 ms.

## What the figures mean

A request that is shed, times out, or ends with an unknown outcome counts in the percentiles as a wait
of 10 s. Lag is the time from a probe's acknowledgement until the sending of the first replica read
that showed it, so it leaves out that read's own wait, and it samples about 20 slots a second on each
replica node.
