# Some odd transactions and scripts end otherwise than on Valkey

Rank 3. Open.

About 20 differences are not in the manual's list. A bad subcommand does not abort its `MULTI`, a script that does not compile does, `big_number` and `verbatim_string` replies are missing, and a past expiry sends `del`, not `expired`.

**Found by** two independent testers (models), who sent the same requests to Valkey 9.1.

**Cause.** Several. The random comparison with Valkey makes only well-formed transactions, and has a fixed list of scripts.

**Test.** `odd_transactions_and_scripts_end_as_on_valkey` in `tests/routing/differences.rs` has five of the cases, and is expected to fail.
