# Fresh requests are refused 1.5 s after a burst

Rank 2. [Fixed](../request-age.md#age). What follows describes 0.5.0.

If one connection sends thousands of requests at once, and then goes on streaming requests with frequent `WATCH`es among them, some get `TRYAGAIN` 1.5 s after the burst, with no fault. While clients take over half of the buffers' budget, no burst is needed. Send them again.

**Found by** a tester (a model): 3 of 24 runs with slowed syncs, in which none of the refused requests was older than 0.3 s. With a `WATCH` beside every request, 2,300 were refused.

**Cause,** from reading. Input that is left in the socket takes the date of its backlog, until the socket and the buffer are both empty or 2 MiB have moved. A `WATCH` holds up the connection, so something is always left.

**Options.** A backlog that lasts longer [was tried](new-pipeline-stalls-twice.md), and made this far likelier. To end one at any short read was not tried: it makes that other bug likelier.

**Test.** `a_trickle_that_follows_a_burst_is_dated_by_itself`, in `seats/src/port/arrivals.rs`.
