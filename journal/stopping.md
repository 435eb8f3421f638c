# One way to stop

A planned stop must not make a library resend a write that has applied ([Y30](bugs/y30-stop-drops-replies.md)), nor end a worker ([Y44](bugs/y44-gateway-stop-ends-workers-and-subscribers.md)). The options were weighed on paper, against the testers' cases, and only the chosen ones were built.

## What to start after the signal

| Option | Verdict |
|---|---|
| All that arrives, until the input is empty | 0.8.0. With 10,000 requests ahead it never is: 384 to 864 applied with no reply. |
| All that has been read | It would cut no short pipeline in two. But 2 MiB of reads can ask for gigabytes, so the deadline would drop replies again. |
| Nothing | Our first choice, and a wrong guess: that libraries resend only what is unanswered, and that a cut is rare. redis-py resends the whole pipeline, and [45 of 160 clients counted twice](bugs/new-stop-cuts-a-pipeline.md). |
| The rest of the pipeline, for 3 s at most | Chosen. The limit leaves time to answer all that has started. |

## Where a pipeline ends

| Option | Verdict |
|---|---|
| Where the input is used up | redis-py writes a pipeline in pieces of 6 KB, and the port is faster than it. |
| After a silence | A busy client is never silent: it begins the next pipeline as soon as it has its replies. |
| After a silence, with all replies kept back | A client that never pauses would get none for 3 s, time out, and resend. |
| After 250 ms of silence, with only the last replies kept back | Chosen. It is a guess at the end, not a proof, but the protocol gives nothing better. |

## When to close

| Option | Verdict |
|---|---|
| 50 ms after the last write to the socket | 0.8.0 |
| Once the kernel's queue is empty | Our first guess. But ioredis had its reply in its own kernel, wrote twice, got `EPIPE`, and dropped it unread. An acknowledgement does not show that a program has read. |
| Once the client closes | The only proof. But a pool's idle connections never do, so every stop would take its whole deadline. |
| Once it closes, or 5 s after the last sign that a write's reply is unread | Chosen. Reads are safe to resend, so they hold up nothing. |

Between a node and a gateway we own both ends. The one that stops says goodbye, and the other closes.

## When a node may exit

A fixed 500 ms missed clients that write once a second. Waiting for all clients to leave, as a removed node does, would make every restart take 10 s, since a node that returns stays in their maps. So the node waits only for the libraries that it has lately served and not yet redirected.

## A sender that pauses

A pipeline with a pause, and two pipelines, are the same bytes at the same times. A close is right for the second, and makes redis-py count the first twice. A refusal is right for both, but is an error.

| Option | Verdict |
|---|---|
| Keep the last replies back for seconds | The library times out, and resends. |
| Take input that comes just after the replies for a new pipeline | A better guess, but a guess. |
| Refuse whatever comes later | Every pipelining client gets errors until the stop ends. |
| Send bytes that are not RESP | No version resends at that, but it loses the replies that it has read. |
| **Chosen:** refuse one request ahead | The pool looks for unread bytes before it reuses a connection, and a pipeline does not. So the library tells the two cases apart for us. |

We had thought that the pool ignores unread bytes with RESP3. That holds for 8.1, and not for 8.2.
