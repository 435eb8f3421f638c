# An import makes its source evict live holds

Rank 1. Fixed.

On a source that was 95% full, `import` and even its dry run caused thousands of evictions, and gave no warning.

**Found by** an independent tester of the tools' surroundings (a model).

**Cause.** Buffered replies count towards `maxmemory`. Each of eight connections asked for 64 hashes at once, whatever their size.

**Fix.** Hashes are weighed first, with `HLEN` and `MEMORY USAGE`. A pipeline has at most 1 MiB of replies, or one key. A server that may evict gets one connection
for each 24 MiB that it has free, and its large keys are read one at a time. Before each pipeline its free memory is read, and the import fails
unless there are 3 MiB for each connection and twice the size of a large key. Any eviction during the run, whatever its cause, fails it.
The tester's source, with 5 MiB free, is now imported whole.

**What cannot be known beforehand.** The length of the names in the next `SCAN` reply: steps start at 16 keys and are sized by the longest name so far. And a server with
no room for even a connection evicts when it is asked how much room it has.

**Cost.** Two more round trips for each page with hashes, and one for each pipeline on a server that may evict. A large hash is taken at its full
size, although it is read in steps, so the refusal can come early.

**Test.** `a_valkey_that_is_nearly_full_is_never_made_to_evict` in `tests/import/doubts.rs`, which fails with the program of `9a762b6`.
