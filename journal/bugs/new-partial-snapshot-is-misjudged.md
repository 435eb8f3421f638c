# A partial snapshot of ten times the memory is sent as items

Rank 2. Fixed.

**Found by** a tester (a model). A partition had 200,000 small writes, and then 700 of 1 MB while a node was away. That node absorbed them in memory, took 919 MiB with a bound of 595, and other partitions answered `OOM` for 5 s.

**Cause.** The sender chooses a whole file if the changes would take over half of the memory. It guessed their size from their share of a run's seqnos.

**Fix.** It adds up the blocks that have any newer entry, which the index shows. That is an upper bound, and is also what it would have to read.

**Cost.** A partition of over half the memory goes whole after fewer changes, if those are scattered. It matters only once the missed records have been given up.

**Test.** `a_few_large_writes_after_many_small_ones_are_judged_by_their_size`, in `crates/node/src/run_snapshot.rs`.
