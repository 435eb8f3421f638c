# A gateway's planned stop ends arq's workers

Rank 2. Fixed.

**Found by** the first run of `tests/clients/queue_faults.py`, which a model wrote.

**Cause.** A stopping port closed each connection behind the request that it had last started, also between `WATCH` and `EXEC`. redis-py cannot take a watch to a new connection, so it raises `WatchError`. arq watches each job as it takes it, and does not catch that error before `EXEC`.

**Fix.** An open transaction counts as started (rule W10). The port serves that connection until the transaction ends, or for 1 s.

**Cost.** A stop takes up to 1 s longer if a client has left a watch open. A gateway that is killed still ends such a worker, as a Valkey server does.

**Test.** `a_stop_lets_an_open_transaction_end_but_does_not_wait_long_for_it`.
