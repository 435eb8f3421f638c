# X42: holds shrank the counted data to 1%

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** Small holds came and went beside values of 8 KB. The counted data fell from 657 to 9 MiB. A dead node's copies then seemed to fit on the others, and filled them.

**Cause.** Eviction added a key's true size to the tally. Replacing it unread took off the mean size.

**Fix.** Every copy reads the evicted key that a change replaces, as nodes with a `data_limit` did. It takes only the size, and no longer loads the value. A bad block there spoils the size, but not the copy's changes, so that copy can still mend another.

A fold still reads nothing, since no read may hold up a checkpoint. It now takes a deleted key to have been empty. That errs upwards, and the size of the runs caps the error.

**Options that lost, on paper.**

- The old size in each change needs no read. But changes are the documented format of streams, so every consumer would break.
- The mean size in the key's own block is wrong as soon as holds lie between larger values.
- Sampling the blocks' first entries is biased in the same case.

**What is left.** A fold's guesses, and a size that 0.6.0 saved too low, stay until [the next count](new-sizes-drift.md).

**Cost.** A replica reads a block for each evicted key that is overwritten or deleted. A restart and a failover [guess as a fold does](new-restart-reads-for-sizes.md).

**Tests.** `small_keys_that_are_replaced_on_disk_take_off_only_their_own_size`.
