# The login `watch` writes with no watch, by a script that declares no key

Rank 3, fixed. A tester, a model, found it.

**How it showed.** In database 1, `EVAL "return redis.call('SET','seat','sold:bob')" 0` overwrote a sold seat, though this login may write only in watched transactions.

**Cause.** The check looked at the keys that a command names. Outside database 0, a script that names none can still write any.

**Fix.** There, this login is refused every script outside a transaction that may write. That was already so if it declared a key.

**Test.** `tests/gateway/databases.rs`, where the worker logs in as `watch`.

**Cost.** A script that declares no key and only reads must be sent with `EVAL_RO` or `FCALL_RO`. Flushes are still allowed: they cannot be queued, so none is the rest of a broken transaction.
