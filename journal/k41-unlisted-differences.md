# Some odd transactions and scripts ended otherwise than on Valkey

Rank 3. Fixed.

A bad subcommand did not abort its `MULTI`, a script that did not compile did, `big_number` and `verbatim_string` replies were missing, and a past expiry sent `del`, not `expired`.

**Found by** two independent testers (models), who sent the same requests to Valkey 9.1. They found 21 cases.

**Cause.** Several. The random comparison with Valkey makes only well-formed transactions, and has a fixed list of scripts.

**Fix.** Twenty now match. `KEYS` and `ARGV` were locals, passed as the script's arguments for speed, and are globals now. `xpcall` gives its handler the table that was raised. A small
number is written in Valkey's notation. A request that gives an absent key a past expiry changes nothing.

The last is listed in the manual, since it changes no outcome: the order of a table's keys, which Lua leaves open, and which shows in `cjson.encode`. So is one that the new test found. For a few numbers,
such as 1e23, Valkey's digits are not the shortest, though they read back as the same number.

**Tests.** `tests/routing/differences.rs`, which was expected to fail, and 16 more scripts in `seats/tests/differential/scripts.txt`, which are compared with a real Valkey.
