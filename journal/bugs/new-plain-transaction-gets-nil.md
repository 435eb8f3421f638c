# A plain transaction was dropped with nil, long after a redirected `WATCH`

Rank 3. Since [logins have a mode](../watch-modes.md), this needs `watch = "unguarded"`: by default no `WATCH` is redirected, and the login `watch` sends no plain writing transaction.
In that mode no fix exists, as shown below.

If a connection's `WATCH` was redirected, and its next transaction is a plain one on that slot, that gets `EXECABORT`, however much later it comes. `UNWATCH` avoids it.

At first it answered nil, and ioredis raised nothing. No release had that.

**Found by** the tester (a model) who tried to break [the fix for a refused `WATCH`](k33-watched-exec-is-resent.md), which caused it.

**Cause.** A refused `WATCH` fails the connection's next `EXEC` on that slot, however much later that comes. Nil is silent for a caller who never watched.

**Fix.** Unless the connection watches other keys, that `EXEC` now gets `EXECABORT`, which libraries raise and do not resend. The transaction is still not applied, so the tester's
script, which wants it applied, still fails. The node sees the same requests from a client that ignored the refusal: `WATCH`, `MOVED`, the slot arrives, `GET`, `EXEC`.
Only the pause between them differs, and running that one would sell a seat twice.

**Cost.** One error, for a connection that had a `WATCH` redirected and sends its next transaction on that same slot. `UNWATCH` avoids it.

**Test.** `a_transaction_whose_watch_was_refused_fails` in `tests/routing/watches.rs`, which got nil before. `a_plain_transaction_runs_long_after_a_redirected_watch`, beside it, shows the rest, and is expected to fail.
