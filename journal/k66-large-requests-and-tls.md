# Large requests, or many TLS connections, make a node pass its memory bound

Rank 2. Partly fixed.

Eight connections that each send 16 MB requests can take a node some hundred MiB past its bound, although its data is under the limit.

**Found by** an independent tester under stress (a model), who also passed the bound with 18,000 idle TLS connections.

**Idle TLS connections (fixed).** Each kept a receive buffer of 16 KiB that no budget counted: 281 MiB for 18,000. It only saved system calls, and clients now have none.
Charging it to the port's budget was rejected, since the port would then close idle connections well below `max_connections`.

It costs a TLS client that sends much one `read` for each 4 KiB, where it was one for 16 KiB. That was not timed. A connection still takes about 6 KiB in rustls that no budget counts:
126 MiB at the default `max_connections`, out of the 384 MiB that are set aside for buffers. A much higher `max_connections` needs room of its own.

**Large requests (open).** The port charges a request once. It is then copied into a program, a batch, the transaction's writes, the encoded change, the staged item, the shard's results,
the copy's log, the journal's batch, the compressor, the disk's frame, each link's output and the task that applies it. About eight of these are alive at once. Each stage has a bound,
but nothing bounds their sum, and most stages admit one item however large it is.

Charging eight times the size at the port was thought through and not built. The port's budget is 128 MiB and a twentieth of the limit, so a single 16 MB request would put every
other connection on rations, and past the budget the port closes connections instead of making them wait.

What would work: once a request's header shows that it is large, read on only when it has reserved its whole cost from one budget for the node, and keep that until its change is applied
and sent. Sharing one buffer among the change, the log, the journal and the links would cut the cost itself by more than half.

**Tests.** `an_idle_tls_connection_holds_little` in `seats/tests/allocations.rs` counted 22,841 bytes without the fix. `large_requests_stay_within_the_bound` in
`tests/memory/uncounted.rs` is expected to fail.
