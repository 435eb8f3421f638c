# Large requests, or many TLS connections, make a node pass its memory bound

Rank 2. Fixed.

Eight connections that each sent 16 MB requests took a node some hundred MiB past its bound, although its data was under the limit.

**Found by** an independent tester under stress (a model), who also passed the bound with 18,000 idle TLS connections.

**Idle TLS connections (fixed).** Each kept a receive buffer of 16 KiB that no budget counted: 281 MiB for 18,000. It only saved system calls, and clients now have none.
Charging it to the port's budget was rejected, since the port would then close idle connections well below `max_connections`.

It costs a TLS client that sends much one `read` for each 4 KiB, where it was one for 16 KiB. That was not timed. A connection still takes about 6 KiB in rustls that no budget counts:
126 MiB at the default `max_connections`, out of the 384 MiB that are set aside for buffers. A much higher `max_connections` needs room of its own.

**Large requests.** The port charged a request once. It is then copied into a program, a batch, the transaction's writes, the encoded change, the staged item, the shard's results,
the copy's log, the journal's batch, the compressor, the disk's frame, each link's output and the task that applies it. Each stage had a bound, but nothing bounded their sum.

We expected [the write budget](../write-budget.md) to be enough, and it was not. An allocator that recorded where each large block came from showed the rest. The tester's case, in single
runs of debug builds on four busy cores, with a bound of 1,177 MiB:

| With each change added to those above | Peak (MiB) | `OOM` replies |
|---|---|---|
| Version 0.3.0 (a release build) | 1,399 | 209 |
| The write budget | 1,198 | 119 |
| The port frees a long request's input at once, and takes long requests in turn | 1,093 | 25 |
| An empty log gives up a large buffer, and free memory goes back from 128 MiB under the ceiling, without asking the link thread | 998 | 0 |

Once half of the port's budget is used, each port thread reads on only the oldest request of over 128 KiB that has input, and none while 8 MiB of them are unanswered. The others wait in their sockets.
Reserving a request's size from its header does not work, since the header tells only the next word's. Nobody waits for a slow sender, so many of them can still fill
the budget, and are then closed as before. The figures here are from the first version, which [did wait](new-slow-uploads-hold-the-turn.md).

A harder case sends such requests to all three nodes at once, so that each also holds its peers' changes. That still reached 1,226 MiB. So the budget is now at most a sixteenth of the room
under the ceiling, and at least 8 MiB. With that, and admission at the rate of commits, it peaked at 1,048 MiB with 9 connections, and at 1,118 with 60. Those cores could not
carry the load, and 160 requests of the first run got 96 `TRYAGAIN` and 11 `AMBIGUOUS`. In a release build the tester's own case peaks at 955 MiB, with no error.

**Cost.** Near the ceiling, freed memory is faulted in again, and large changes commit one at a time. Each request of over 128 KiB grows its buffer anew. None of that was timed.

**Not done.** Sharing one buffer among the change, the log, the journal and the links would more than halve the cost itself. A node cannot refuse what its peers send, which is up to a link's
window and one change from each.

**Tests.** `an_idle_tls_connection_holds_little` in `seats/tests/allocations.rs` counted 22,841 bytes without the fix. `large_requests_stay_within_the_bound` in
`tests/memory/uncounted.rs` reaches 771 MiB of 699 in 3 s on 0.3.0, and 555 in 15 s now. `long_requests_wait_in_their_sockets_until_there_is_room` is in `seats/tests/port/flow_control.rs`.
