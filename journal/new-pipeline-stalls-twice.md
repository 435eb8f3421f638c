# The end of a long pipeline could be answered after 2.9 s

Rank 2. Partly fixed.

If a pipeline of thousands of requests waits at a node with no majority, moves on, and then meets a partition that is still stuck, its last requests can still be answered after up to 4 s, not 2. That takes a gap of 25 ms in its arrival, as on a long line, or a moment in which all that has arrived is answered. No answer is wrong.

**Found by** the tester (a model) who made a promise check: once in a record, and then in 2 of 24 pipelines, in each of three runs. 0.4.0 does the same. With one stall, none of 54 was late.

**Cause.** `Arrivals::note_left` ended a backlog when the socket and the buffer were both empty for one turn. The node can drain its socket before TCP has refilled it from the sender's, and the rest was then dated anew.
On a real port with a paused engine, that happened to 23 of 180 pipelines of about 1.2 MB.

**Fix.** A backlog outlasts its input by 25 ms, unless the connection has no open request. Then 1 of 180 was dated anew, at a load average of 130.

**What remains.** A node sees the same bytes whether they waited in the sender's socket or were written a moment ago. A client that has every reply may be sending its retry, and must not be refused for the first try's wait.
A longer grace would do that to a client that sends a request for each reply.

**Cost.** After a stall of 2 s, such a client with over 96 KiB in flight can get `TRYAGAIN` for 25 ms longer.

**Tests**, in `seats/src/port/arrivals.rs`. `a_backlog_outlasts_the_moment_in_which_its_sender_refills_the_socket` failed before. `a_backlog_outlasts_a_long_round_trip` shows the rest, and is expected to fail.
