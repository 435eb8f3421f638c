# A restart read a block for each overwrite in its log

Rank 2. Fixed. Found by a tester, a model. No release had it.

**How it showed.** After 600,000 overwrites of keys on disk, a restart took 18 s, or 154 s on a disk whose reads take 0.5 ms. 0.6.0 took 0.7 s.

**Cause.** [The fix of X42](x42-holds-shrink-the-counted-size.md) read each replaced key to learn its size. A running copy asks for those blocks together, on other threads.
A start does not, nor does a busy replica that applies its deferred changes to take over. Both waited for each block in turn.

**Fix.** Applying a change waits for no block just for a size. If the block is not in memory, it guesses as a fold does. A node with a `data_limit` still reads, as it did in 0.6.0.

**Cost.** A fold's errors now also come from a restart and a failover, once for each change that they apply. They last until [the next count](new-sizes-drift.md).

**Tests.** `a_copy_that_takes_over_reads_no_block_for_a_size` and `an_unread_tombstone_is_not_taken_off_the_size`.
