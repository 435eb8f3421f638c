# A script at both of Lua's limits made the node exit

Rank 1. Fixed.

A script overflowed the call stack twice with its memory used up. The node exited with nothing in its log, and the resend stopped the next.

**Found by** a tester of repeated attempts, a model.

**Cause.** Lua makes the string "error in error handling" after it has left protected mode. If that allocation fails, it calls `exit`.

**Fix.** The bridge holds that string. Strings are interned, so making it again allocates nothing. By Lua's source, the rest of that path only frees or shrinks, and its other message is never collected.
A second `pcall` around the first would have cost every script a `setjmp`.

**Cost.** None.

**Test.** `a_failure_of_the_error_handler_needs_no_memory`.
