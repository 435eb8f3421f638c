# X33: one client's reads from disk delay the others' by over 1 s

Rank 3, fixed. A tester, a model, found it.

**Cause.** A request put all its missing blocks in the node's one line of reads. Whoever came next waited for thousands.

**Fix.** A job has at most 32 reads in the line, one for each thread, and each that ends starts the next. Beside the same `MGET`s, the others' longest write took 137 ms.

**Test.** `a_small_read_does_not_wait_for_all_the_blocks_of_a_large_one`, which was an expected failure.
