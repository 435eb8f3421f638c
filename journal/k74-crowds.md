# Crowds cost more than the full-size tests allow

Rank 3. Partly fixed.

Under a crowd a node may keep only half of its best rate.

**Found by** the project's own ignored tests, in one run of a release build: crowds kept 49% and 78% of the best rate, where 80% is asked, and two noisy clients made others wait 280 ms,
where 250 is allowed. Also, with one core a node, 400 connections that pipelined 1,000 `SET`s stopped others for 2 s.

**The cause of the waits.** A port thread has room for 32,768 open requests, and as many in reserve for connections with little open. Each connection may take 1/128 of what is left
of that, and at least one request. So about a thousand pipelines used it up, and a client with one write then queued behind them all. With each node held to one busy core, in a debug build:

| Pipelines of 1,000 | Other clients, offered 1,000 writes/s |
|---|---|
| 400 | Kept their rate, and waited at most 154 ms |
| 2,000 | Got 360 to 630 a second, and fell 5 s behind in 10 s |

We did not prove that the reserve is the whole cause of the second row.

**Not explained.** The stop with 400 connections did not repeat here. The shares of the best rate and the 280 ms need a release build on a quiet 32-core machine, were not run again, and are not
traced. They compare times, so no test of them could fail on every machine.

**Fix so far.** However full the thread is, a connection with nothing open may start one request, and a pipeline gets no more than that. So a buyer's write goes straight to its shard, where connections
take turns. A thread can then have one more request open for each connection. The table above was not measured again.

**Test.** `thousands_of_pipelines_do_not_shut_a_buyer_out`, in `seats/tests/port/crowds.rs`, fails without the fix. It counts requests in front of a paused engine, and times nothing.
What is left shows only in the ignored tests of `tests/isolation`.
