# `restore --memory` takes far more than it is given

Rank 3. Fixed.

With `--memory 64MiB`, a restore of 336 MiB in large values took 543 MiB. On a small machine it could be killed at every attempt.

**Found by** a developer (a model), from an independent tester's lead.

**Cause.** The option bounded the rebuilt keys only. Beside them, 64 segments of 4 MiB or more were read at once, and 16 or more threads each held a batch of writes.

**Fix.** A restore or a drop reads one segment, and has one thread, for each 16 MiB of `--memory`. From 1 GiB on nothing changes. The option is still a guide and no limit: a
partition is never split, and the allocator keeps what was freed for a while. With `--memory 32MiB` and 256 MB of keys, the test build's peak went from 401 MiB to between 170 and 200.

**Test.** `a_restore_with_little_memory_does_not_hold_the_whole_backup` in `tests/backup/large_values.rs`, which fails without the fix.
