# TLS handshakes in a storm of clients

## The problem

After a failover, every client of the dead node dials another at once, and dials again when a second passes without an answer.
In 0.5.0 a handshake ran inside the first reads of its connection, on a thread that serves requests, in order of arrival.
A tester (a model) let 12,000 such clients dial a node with two cores. Hardly any got in, and a client that was already connected waited for seconds.

The queue was longer than the clients' patience, so each handshake was done for a client that had left, and each client that left joined the queue again.

## What was built

The door passes a TLS connection to a handshake thread, and the port sees it only once that is over (`crates/net/src/handshakes.rs`). Both client ports get this from the door.

- **Newest first.** The newest client is the likeliest to be listening still. A handshake that has begun goes before all, since its signature is paid for.
- **None for a client that has left.** The thread polls after each handshake, and drops a connection that has hung up before its first answer.
  Later a hang-up proves nothing: a client may send its request, close its half, and listen.
- **Bounds.** There are as many of these threads as client threads. The door's places bound those who wait, and a connection has no TLS state until its turn.

## Options that were not built

- **The nodes' `Acceptor`,** which allows 64 handshakes and closes the oldest. A handshake lasts a round trip, so 64 would cap distant clients at some hundreds a second.
- **A lower priority for the thread.** A saturated node would then let nobody in.
- **A time limit.** The door already closes the oldest guest when it needs the place.

## Figures

The tester's storm: 12,000 Python clients in 20 processes dial one node with two cores, for up to 15 s. Three runs each, in turn, on an idle 32-core AMD EPYC.

| Build | Clients that got in | The connected client's longest wait |
|---|---|---|
| 0.5.0 | 0, 2, 0 | 7.5, 8.2, 8.8 s |
| Handshake threads | All in 10.7 s, all in 9.8 s, **11,176** | 70, 11, 17 ms |

We had expected 2 s, at 150 us a handshake. A profile showed the thread in P-384 arithmetic. Part is the key exchange, whose curve these clients choose.
The rest was our own signature: `init` took the certificate library's default curve. New node certificates now have P-256 keys, as most public ones do, which also halves the
P-384 signatures that a client checks. The CA keeps P-384. Older certificates work as before, and `certs reissue` replaces them.

**The full storm has not been run with those keys,** so their gain is not known. A storm of 900 clients on four shared cores says little: all got in after 8 s with the old keys, and only 463 with the new ones,
while a simulator ran on the same cores. In the first run the clients took over 80% of the CPU. The connected client waited at most 20 and 35 ms.
