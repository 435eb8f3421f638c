# A hash with a few large expiring fields could not be restored

Rank 2. Fixed.

A hash had 100,000 small fields, and 200 of 1 MB with deadlines. `restore` into a node of 64 MiB failed with "a request may read at most 128 MiB from disk".

**Found by** a model, from reading, and then shown on real processes.

**Cause.** A node reads a field to give it a deadline. The writer cut its parts by the mean size of the fields, so all 200 deadlines went in one part.

**Fix.** The writer remembers the size of each field that is larger than a block. Such a field has a block to itself, so its small neighbours need no allowance.

**Cost.** About 30 bytes of the command's memory for each field over 8 KiB, while its hash is written.

**Test.** `a_few_large_fields_get_their_deadlines_though_most_fields_are_small` in `tests/backup/parts.rs`.
