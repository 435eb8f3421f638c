# A named user's redis-py gets `UNAVAILABLE` for single commands

Rank 2. Fixed. It came from the fix of [Y15](y15-old-rules-are-served.md), and was never released.

**Found by** a tester (a model). In a passing fault, 59 of 60 such connections got `UNAVAILABLE`, which redis-py raises, in place of an error that it resends.

**Cause.** redis-py sends `CLIENT MAINT_NOTIFICATIONS` with two more commands behind it. We lack that subcommand, so it was a denial, which waits for a table to confirm the rules. That answer found input waiting, and marked the connection as one that pipelines. So did a named login with input behind it.

**Fix.** A confirmation that succeeds marks nothing. One that fails still does, since its error can be resent. A subcommand that no rule can allow gets its `NOPERM` at once, and is not logged as a denial.

**Cost.** None. Each such login saves a round.

**Test.** `a_named_users_handshake_does_not_count_as_a_pipeline` in `seats/tests/port/restricted_users.rs`.
