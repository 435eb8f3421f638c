# Clients that never read get others' largest replies refused

Rank 3. Open.

While dozens of connections leave replies of megabytes unread, another client's request for a value as large gets `TRYAGAIN`. The node closes those connections after 10 s without progress.

**Found by** its author, [by reading](noisy-clients.md). An auditor of [the admitted risks](admitted-risks.md), a model, reproduced it on a real node:

| Connections that do not read | Values | The other client's `GET`s |
|---|---|---|
| 64 | 8 MB | 5 of 5 refused, each after 1.5 s |
| None | 8 MB | None of 37 refused |
| 16 | 1 MB | None of 40 |
| 200 | 100 kB | None of 36, and the longest took 0.8 s |

**Cause.** A node has 256 MiB for large replies, and gives it to whoever asks first. A reply is kept only while four of its size would fit, which leaves room for smaller ones, but not for its like.

**What would end it.** Keep a part of that memory for connections that hold none of it. Not tried.

**Test.** `clients_that_never_read_cost_another_no_large_reply` in `tests/isolation/unread_replies.rs` is expected to fail.
