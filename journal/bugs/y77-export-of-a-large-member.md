# Y77: `export` could not read a member of nearly 8 MiB

Rank 3, fixed. A tester, a model, found it.

**How it showed.** Every export failed with `reply is too large`.

**Cause.** A page of `BULKGET` had its last name twice, once as the cursor, which passed 16 MiB.

**Fix.** The cursor leaves the name out, and the caller puts it back. A shortened cursor would not do, since two names can share all but their last byte.

**Test.** `the_largest_names_and_the_disputed_lengths_reach_valkey`.

**Cost.** `BULKGET` changes. `export` already refuses nodes of another release.
