# X48: a catch-up of small keys, and the expiry of large fields, passed the memory bound

Rank 3. Fixed. Found by testers, models.

**How it showed.** A node that returned to 15 million new small keys took 1,086 MiB of 844 allowed. 256 fields of 4 MB that expired together on disk took 1,290 of 678.

**Causes.** The active judged a catch-up by its keys' own bytes, without the 42 that each takes in memory. Deleting a field read its value, only to learn that it existed.

**Fixes.** The active adds that overhead, and so sends a whole run sooner. A field with a deadline is known to exist.

**What is left.** A returning node with a smaller limit than its active's is still judged by the active's.

**Tests.** `small_keys_are_judged_by_the_memory_that_they_take` and `the_expiry_of_fields_does_not_read_their_values`.
