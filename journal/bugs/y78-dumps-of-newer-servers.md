# Y78: `RESTORE` refused Valkey 9.2's dumps and Redis 8.8's streams

Rank 3, fixed. A tester, a model, found it.

**Cause.** It knew versions up to 80, and no type above 22.

**Fix.** It takes version 81, and Redis's types 26 and 27, whose layout we read from real dumps. It still refuses a stream that remembers producers of `XADD IDMP`, or has entries that `XNACK` released, since we could not keep those.

**Tests.** `payloads_of_newer_servers_are_read_unless_they_hold_what_we_cannot`, and [Y73's](y73-stream-of-one-length.md) with Redis 8.6.2 and 8.8.0. Version 81 was tried only by renumbering 9.1's dumps.

**Cost.** None.
