# X58: `NOSCRIPT` inside `MULTI` commits the rest

Rank 1. Fixed.

**Found by** a tester (a model). After one clean restart, ten redis-py transactions that used `register_script` sold ten seats and queued no payment.

**Cause.** A restart empties the cache of scripts. The port queued the missing script as a step that only gives an error, to behave like Valkey. But here a script's error is promised to undo its transaction.

**Fix.** If a script is not cached, `EXEC` answers `NOSCRIPT` and has no effect. One that does not compile had the same flaw, and is now refused when it is queued.
A first draft refused both when queued. But then a client with an old slot map is never redirected, and loads the script on the wrong node.

**Cost.** One more difference from Valkey. The client must load the script again, or use `EVAL`.

**Tests.** `a_script_that_cannot_run_leaves_no_half_transaction` in `tests/routing/differences.rs`, and `a_script_that_is_not_cached_fails_its_whole_transaction` in `seats/tests/commands/commands.rs`.
