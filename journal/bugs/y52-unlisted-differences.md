# Y52: differences from Valkey that were not listed

Rank 3. Three testers, all models, found about 30.

**How it showed.** A function that was registered with `Flags={'no-writes'}`, or with the field misspelt, could write. Libraries that read `redis.REDIS_VERSION_NUM` did not load.

**Cause.** `register_function` took the four fields that it knew, in lower case, and ignored all else.

**Fix.** Fields are read in any case. An unknown one, a third argument, and flags that are not a list are refused at loading. Scripts have `PING`, `ECHO`, the version, and `set_repl(REPL_ALL)`. The other differences are [listed](../../docs/commands.md#differences-from-valkey).

**Tests.** `a_function_that_says_no_writes_cannot_write_or_is_refused`, and two more lines of `seats/tests/differential/scripts.txt`.

**Cost.** A library that was loaded earlier keeps its flags until it is loaded again.
