# `import` made a stream's deliveries older than they were

Rank 3. Fixed.

A pending entry's delivery time was early by a round trip to the source, or by any pause of the command. So `XAUTOCLAIM` could take a worker's job that much too soon.

**Found by** the seeded test below, in 6 of 8 runs on busy cores.

**Cause.** `XPENDING` gives only ages, and `import` took those off a `TIME` that it had asked before.

**Fix.** It asks afterwards, so a delivery can only be late, as an expiry can. It costs nothing.

**Test.** `valkeys_keys_outlast_an_interrupted_import_backup_and_restore` in `tests/import/round_trip.rs`.
It also fails if `restore` is made to move fields' deadlines by 1 ms, or to drop a set's later chunks.
