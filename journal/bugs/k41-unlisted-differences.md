# Some odd transactions and scripts ended otherwise than on Valkey

Rank 3. Fixed.

A bad subcommand did not abort its `MULTI`, a script that did not compile did, `big_number` and `verbatim_string` replies were missing, and a past expiry sent `del`, not `expired`.

**Found by** two independent testers (models), who sent the same requests to Valkey 9.1. They found 21 cases.

**Cause.** Several. The random comparison with Valkey makes only well-formed transactions, and has a fixed list of scripts.

**Fix.** Twenty now match. `KEYS` and `ARGV` were locals, passed as the script's arguments for speed, and are globals now. `xpcall` gives its handler the table that was raised. A small
number is written in Valkey's notation. A request that gives an absent key a past expiry changes nothing.

The last is listed in the manual, since it changes no outcome: the order of a table's keys, which Lua leaves open, and which shows in `cjson.encode`. So is one that the new test found. For a few numbers,
such as 1e23, Valkey's digits are not the shortest, though they read back as the same number.

That test first stopped at 1e21, which hid them. It now goes to 1e25, and lists the two values that differ. Another test fails if either stops differing.
Valkey prints with Grisu2, and so does the crate `dtoa`, which was tried. It matches those two, but picks another last digit for many ordinary numbers, so the standard library stays.
These are the counts of numbers whose digits are not Valkey's:

| Numbers | Standard library | `dtoa` 1.0.11 |
|---|---|---|
| The test's 255 | 2 | 0 |
| 100,000 amounts with two decimals | 0 | 0 |
| 100,000 random ones with six decimals | 178 | 71 |
| 100,000 random ones from 0 to 1 | 42 | 24,944 |
| 100,000 quotients of random integers | 63 | 35,824 |

**Tests.** `tests/routing/differences.rs`, which was expected to fail, and 16 more scripts in `seats/tests/differential/scripts.txt`, which are compared with a real Valkey.
