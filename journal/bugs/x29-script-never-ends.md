# A script never ended, and its partition stayed down

Rank 2. The known trigger is fixed. A job that never ends for another reason would still not make its copy hand over.

**Found by** a tester of repeated attempts, a model.

**Cause.** A failed allocation left a table half grown. The script caught the error, and `table.maxn` then went round that table for ever, in C.

**Fix.** Running out of memory ends a script, as running out of time does, and the interpreter is dropped. Lua has one place that throws for memory, and `patches.h` sends it through the budget.

**Cost.** `pcall` can no longer catch that error.

**Test.** `a_script_cannot_catch_running_out_of_memory`.
