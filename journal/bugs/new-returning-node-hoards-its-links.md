# A returning node keeps a window for each catch-up that it holds back

Rank 2. Fixed.

**Found by** a tester (a model). One node of eight was killed, and returned to values of 6 MB. It took 1,004 MiB, with a bound of 595.

**Cause.** While a node waits for a checkpoint, it takes nothing from its catch-ups. Each of 16 on each of 7 links then kept a window and one more record, and the links' credit came back all the same.

**Fix.** Those streams count with [the ones behind changes that expand](y06-replica-hoards-deferred-changes.md): past 32 MiB in all, the node returns no credit. A stream that waits for its own stuck table does not count, or a few such tables would stop the node.

**Cost.** Such a node is sent nothing until its checkpoint ends, or for 5 s.

**Test.** `a_node_that_returns_keeps_little_of_the_records_that_wait_for_its_checkpoint`, in `tests/memory/loaded_values.rs`.
