# The end of a long pipeline can be answered after 2.9 s

Rank 2. [Fixed](../request-age.md#age), unless clients' buffers are half full. What follows describes 0.5.0.

If a pipeline of thousands of requests waits at a node with no majority, moves on, and then meets a partition that is still stuck, its last requests can be answered after up to 2.9 s, not 2. No answer is wrong.

**Found by** the tester (a model) who made the last promise check: once in a record, and then in 2 of 24 pipelines, in each of three runs. 0.4.0 does the same. With one stall, none of 54 was late.

**Likely cause,** from reading. `Arrivals::note_left` ends a backlog when the socket and the buffer are both empty for one turn. The node can drain its socket before TCP has refilled it from the sender's, and the rest is then dated anew.
On a real port with a paused engine, that happened to 23 of 180 pipelines of about 1.2 MB.

**A fix that was undone** (`e7af415`). A backlog outlasted its input by 25 ms, unless the connection had no open request. Then 1 of those 180 was dated anew. But a tester (a model) saw no gain on real nodes, where 1 run of 12 was late either way.
And [fresh requests were refused](new-fresh-requests-get-a-bursts-date.md) in 20 runs of 24, against 3. That takes no fault, so it is worse. A node sees the same bytes whether they waited in the sender's socket or were written a moment ago, so each bug trades against the other.

**Test.** `a_stalled_pipeline_has_its_own_date_to_its_end_and_so_has_what_follows_it`, in `seats/tests/port/flow_control.rs`.
