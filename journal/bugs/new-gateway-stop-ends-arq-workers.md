# A gateway's planned stop ends busy workers, and loses Celery's jobs

Rank 1. Made rare. No close can be wholly safe.

**Found by** `tests/clients/queue_faults.py`, which a model wrote. In its first run arq's worker exited. After the first fix below, 7 of 12 runs on crowded cores still failed: RQ's or arq's worker exited, or Celery lost a job that it had popped and could not record.

**Cause.** A stopping port closed every connection at once, so some closes crossed a request, or fell between `WATCH` and `EXEC`. redis-py looks for a close before each request, and reconnects. But if it finds one later it raises, and these workers do not catch that.

**Fix.** Rule W10, for up to 1 s of a stop:

- An open transaction may end. **Wrong guess:** that this was enough. It also missed a `WATCH` whose answer had yet to come.
- A gateway closes a connection only while its client awaits a reply, when no request can be on its way. It serves an idle one's next request.
- The close leaves in one packet with that reply, so the library finds it before its next request.
- A balancer may still pass the close on later. So redis-py also gets an error line behind its last reply. Its pool takes unread bytes for a broken connection, and reconnects before it sends. Other libraries do not get it, since some raise at a reply that nobody asked for.

**What is left.** A connection that stays idle for that second is closed then, which can cross its next request. A gateway that is killed ends such workers, as a Valkey server does.

**Cost.** A gateway's stop takes 1 s longer if it has an idle client, and a node's if a client has left a watch open.

**Tests.** `queue_faults.py`, behind a balancer that passes a close on separately, `a_stop_gives_redis_py_notice_with_its_last_reply`, `a_stop_closes_a_connection_behind_a_reply_and_its_transaction` and `a_stop_lets_an_open_transaction_end_but_does_not_wait_long_for_it`.
