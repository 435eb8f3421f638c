# Y30: a planned stop drops replies, so clients count twice

Rank 1, fixed. Three testers, all models, found it.

**How it showed.** After SIGTERM to a gateway, hundreds of `INCR`s had applied with no reply, and a resend counted them twice. Stock ioredis did so if it was busy for 300 ms.

**Cause.** Two, in code that nodes share. A connection began to close only once its input was used up, so one with a backlog started requests until the process exited. And a socket was closed 50 ms after the kernel had taken its last reply. The client's next write then drew a reset, which drops what has not been read. A node closed its gateways' links in the same way.

**Fix.** Rule W10. A stopping port starts nothing more, [once a pipeline has ended](new-stop-cuts-a-pipeline.md). After the reply to a write it keeps the socket until the client closes it, or has been quiet for 5 s. A node that stops, or is removed, refuses gateways' new calls, answers the rest, and says goodbye, and the gateway closes the link. [The options](../stopping.md)

**Tests.** `a_stop_that_has_given_up_on_a_pipeline_starts_none_of_its_rest` and `a_stop_does_not_reset_a_client_that_has_yet_to_read_the_reply_to_its_write`.

**Cost.** A stop takes up to 5 s longer if a client has just written and does not close. Its deadline is 8 s at a node and 20 s at a gateway. A client that reads nothing for longer than that can still lose a reply.
