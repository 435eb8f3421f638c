# Crowds cost more than the full-size tests allow

Rank 3. Partly fixed.

Under a crowd a node may keep only half of its best rate. A crowd of new connections with costly scripts also makes a new connection in its midst wait up to 1.5 s, or get `TRYAGAIN`.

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

**The full sizes, once more.** One run of a release build, with three nodes and their clients on four cores of a machine at a load of over 80. The noisy clients and the stuck partitions need 32 cores, and were not run.

| Case | Share of the best rate | Other clients |
|---|---|---|
| Holds after a pause | 141% | |
| A crowd at one section | 96% | Waited at most 388 ms |
| Deep pipelines | 82% | **Got 195 of 1,000 writes a second**, with no error |
| Slow scripts | 95% | Waited at most 532 ms |
| Three times the capacity | 129% | |

So no share was missed, and shares above 100% show how much the best rate itself varies. In the one failure, eight connections each wait for their last write, so they keep their pace only if one takes 8 ms. These took 41 ms.
We think that they wait for commits that also carry the crowd's tens of thousands of open writes, but did not trace it.

**On `69380f6`,** one run on 32 cores at a load of about 40: the stuck partitions and four of the five overloads passed, deep pipelines among them. The crowd at one section kept 78%, where 80% is asked.
The noisy clients failed, with waits of up to 774 ms, but so did that run's case with no noise, at 323 ms.

**Why CI asks for only 33%.** It compares two rates that are taken seconds apart, so it also measures the neighbours. In 40 runs of the short cases on two and four busy cores, the shares ran from 52% to 255%, and
10 were under 80%. The collapses that the test is for left 1 to 36%, and [an earlier build](../final-check.md#changed-tests) fell to 20% on shared cores. Half would leave almost no margin, so the bound stays.

**The long pipeline** is now held to the promised 2 s in CI too, where it had 3 s. In 10 runs of a debug build on two and four busy cores, its last answer came after 1.34 to 1.46 s.

**Tests.** `thousands_of_pipelines_do_not_shut_a_buyer_out`, in `seats/tests/port/crowds.rs`, fails without the fix. It counts requests in front of a paused engine, and times nothing.
`a_crowd_of_new_costly_connections_does_not_delay_a_newcomer`, in `tests/isolation/overload.rs`, passes now that [the newest goes first](../request-age.md#cost). A connection's cost is unknown until it has run once, so the newcomer used to stand in line behind
the crowd, for 1.3 s in each of 12 runs. The crowd's scripts run until their time limit, so a faster machine does not shorten that. The shares show only in the ignored tests.
