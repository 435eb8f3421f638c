# Clients that never read get others' largest replies refused

Rank 3. Fixed.

While dozens of connections left replies of megabytes unread, another client's request for a value as large got `TRYAGAIN`, until the node closed them after 10 s.

**Found by** its author, [by reading](../noisy-clients.md). An auditor of [the admitted risks](../admitted-risks.md), a model, reproduced it on a real node:

| Connections that do not read | Values | The other client's `GET`s |
|---|---|---|
| 64 | 8 MB | 5 of 5 refused, each after 1.5 s |
| None | 8 MB | None of 37 refused |
| 16 | 1 MB | None of 40 |
| 200 | 100 kB | None of 36, and the longest took 0.8 s |

**Cause.** A node has 256 MiB for large replies, and gives it to whoever asks first. A reply is kept only while four of its size would fit, which leaves room for smaller ones, but not for its like.

**Fix.** It has two parts.

- While three quarters of that memory are taken and a connection that holds none waits, those that hold some and have read nothing for 0.5 s are closed. The port tries a write every 50 ms to know, since
  a socket reports room only when a third of it is free.
- The room for two more replies is kept for a request that is its connection's latest. So a client that waits for each answer need not wait for pipelines to be closed.

The auditor's case then had 0 of 39 refused, and the longest took 0.02 s.

| Rejected, on paper | Why |
|---|---|
| Keep a part for connections that hold none | It was so already. Each connection that never reads starts as one of those |
| Keep a part for connections that have read before | It fails a new client, and a frozen one has read before |
| Close them at any shortage | One request for a huge reply would close every slow reader |
| Move unread replies to a file | It needs a bound of its own, and disk I/O for the port |

**Cost.** In such a shortage, a client that pauses for 0.5 s with a full socket loses its connection, and with it the replies to its other requests.

**The limit.** Until its socket is full, a client that never reads looks like any other. With values of 8 MB, the node gets rid of about 30 in each 0.5 s. So a burst of a hundred or more can still cost a waiting
request its 1.5 s, for as long as that takes. That is by calculation.

**Tests.** In `tests/isolation/unread_replies.rs`, `clients_that_never_read_cost_another_no_large_reply` failed before. A second test has clients that each leave one reply unread, and a slow one that is left alone.
