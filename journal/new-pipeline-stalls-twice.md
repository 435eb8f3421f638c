# The end of a long pipeline can be answered after 2.9 s

Rank 2. Open.

If a pipeline of thousands of requests waits at a node with no majority, moves on, and then meets a partition that is still stuck, its last requests can be answered after up to 2.9 s, not 2. No answer is wrong.

**Found by** the tester (a model) who made the last promise check: once in a record, and then in 2 of 24 pipelines, in each of three runs. 0.4.0 does the same. With one stall, none of 54 was late.

**Likely cause,** from reading. `Arrivals::note_left` ends a backlog when the socket and the buffer are both empty for one turn. The node can drain its socket before TCP has refilled it from the sender's, and the rest is then dated anew.

**Why it is open.** No fix was tried: it was found after the last one had been tested. The backlog could outlast a round trip's silence. But a client that sends a request for each reply would then inherit an old date, and be refused as fast as it could send.

**Test.** `a_backlog_outlasts_the_moment_in_which_its_sender_refills_the_socket`, in `seats/src/port/arrivals.rs`, is expected to fail. It shows the likely cause, and not the real case, which comes only by chance.
