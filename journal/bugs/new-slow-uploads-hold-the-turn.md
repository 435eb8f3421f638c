# A dozen slow uploads make an idle node refuse long writes

Rank 2. Fixed.

While slow uploads took half of the port's budget, a fast client's 200 kB write waited up to 5 s, and it and most uploads got `TRYAGAIN`. No release had this.

**Found by** a tester (a model), who was trying to break [the fix for large requests](k66-large-requests-and-tls.md).

**Cause.** That fix gave each thread one turn for requests of over 128 KiB. A sender kept it for 250 ms although its socket was empty, so each slow one added that much to everybody's wait.
The wait counts against a request's time limit, so the node read uploads to their end and then refused them.

**Fix.** Nobody holds a turn, and the timer is gone. In each round a thread goes through the long requests that have input, oldest first, and stops at the first that has still more.
Fast senders are thus read one after another, and slow ones as their bytes come. It reads none while 8 MiB of them are unanswered. That used to be one request of any size.

The tester's script, in single runs on busy cores. The last column is a debug build.

| Uploads | Before: slowest 200 kB write, uploads failed | After |
|---|---|---|
| 12 x 8 MB at 1 MB/s | 3.0 s, 8 of 36 | 0.05 s, 0 of 36 |
| 24 x 4 MB at 500 kB/s | 2.0 s, 49 of 72 | 0.02 s, 0 of 72 |
| 40 x 4 MB at 500 kB/s | 5.3 s, 50 of 160 | 0.15 s, 11 of 98 |

Those 11 were closed because the last case passes the whole budget, as in 0.3.0. Eight connections with 16 MB requests peaked at 999 to 1,061 MiB of the 1,177 allowed, and at 954 to 1,016 when each sent about 12 MB/s.

**Rejected, on paper.** A shorter turn still costs each slow sender's share, and a busy machine makes a fast sender miss it. Ending a turn at an empty socket, with no order by age, reads fast senders side by side.
Not counting the wait against the time limit would let a request run after its client has given up. The wait is now short instead.

**Cost.** Senders that are slower than the port are read side by side, so if their requests together pass the budget, more are closed. Twenty connections with 16 MB requests at about 12 MB/s each were closed
148 times in 10 s, against 16 with the turn and 195 in 0.3.0. Memory stayed within its bound. And 8 MiB of long writes that wait for a stuck partition still hold up the thread's other long requests until they are answered.

**Test.** `slow_uploads_delay_no_other_long_request_and_are_dated_from_their_end` in `seats/tests/port/flow_control.rs`. Without the fix its first write took 9 s.
