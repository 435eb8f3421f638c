# A scan loads a large element of every collection

Rank 2. Fixed.

**Found by** a tester, a model. It put 256 sets, each with a member of 1 MB, on disk in one partition. `SCAN`, `CLUSTERSCAN`, `KEYS` and `FLUSHALL` then met the limit on blocks at every try.

**Cause.** To get past a collection, a step enters the blocks of its first and last rows, unless the index has their whole names. It counted only the keys' own values, and so went on for 256 keys.

**Fix.** A step also ends once those blocks add up to about 4 MiB. Going by the index alone would read less, but the index cuts long names short.

**Cost.** A scan of such collections takes more steps.

**Test.** `a_scan_needs_no_room_for_a_large_member_of_every_set` in `seats/tests/commands/on_disk.rs`.
