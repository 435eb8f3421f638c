# X36 and X39: long keys and members filled the indexes

Ranks 1 and 2. Fixed, except for members that share over 128 KiB. Found by a tester, a model.

**How it showed.** A list of 2 MB with a key of 5,000 bytes took gigabytes of memory and disk. Members of 4,000 bytes made a sorted set's index as large as its data, until every write got `OOM`.

**Cause.** A block ended at 4 KiB whatever its names, and the index had each block's whole first name. So a long name got a block and a line for each row.

**Fix.** For a key or subkey of over 64 bytes, the index has only enough to tell it from the entry before. If that separator is still long, the block before it grows to 32 times its size, up to 4 MiB.
Either half alone falls short: a collection's key cannot be cut, and growing alone would make blocks of 128 KB for members of 4 KB.

The layout is the same, so older runs open as they are, and keep their large indexes until they are merged. Version 0.6.0 must not read the new runs: its search by rank takes a separator for a row.

**What is left.** Neighbouring members that share over 128 KiB take more than a 32nd. Sharing prefixes between the lines in memory has not been tried.

**Cost.** A read of one row takes a block of 160 KB if its key has 5,000 bytes, and of 2 MiB if it has 64 KiB.

**Tests.** `a_long_key_is_not_stored_for_each_row`, `long_members_stay_out_of_the_index` and `members_that_the_index_cuts_short_keep_their_ranks`.
`members_that_share_their_first_megabyte_stay_out_of_the_index` is expected to fail.
