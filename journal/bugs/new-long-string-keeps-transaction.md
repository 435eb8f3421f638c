# A transaction went on after one of its strings had passed the limit

Rank 3. Fixed.

If `SETRANGE`, `SETBIT` or `APPEND` would take a string past 8 MiB, the rest of its transaction still applied. The manual promised that none would, and on Valkey all would.

**Found by** an independent tester of the clients, a model, every time.

**Cause.** The error has Valkey's text, and was given Valkey's reach too: one command. Every other limit undoes the whole request.

**Fix.** It undoes the request. `GETBIT` past 8 MiB now gives 0, as on Valkey. The first form undid it for any length, and the comparison with Valkey failed: past 512 MiB that fails the one command as well, so that case is left as it was.

**Test.** `a_string_that_would_pass_the_limit_undoes_its_transaction_or_script`, in `seats/tests/commands/limits.rs`, fails without the fix.

The same tester found six small differences from Valkey that change no write, and two loose sentences about cut-off nodes and the example's patience. The manual now has them.
