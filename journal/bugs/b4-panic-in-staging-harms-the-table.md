# A panic in staging could leave a damaged table in service

Rank 2. Fixed. It needs another bug first, and we know of none that reaches it.

**Found by** a reviewer, a model, by reading.

**Cause.** A node keeps a copy whose staging has panicked, since staging leaves the committed data alone. But the seat store loads keys from disk there, which changes its items and their count.

**Fix.** The table notes that it is loading. If it is told to discard what is staged while that note stands, it panics again, which fails the copy.
Failing the copy at every panic in staging would let a client's retries fail each copy in turn.

**Test.** `a_table_whose_staging_panicked_in_loading_a_key_does_not_pass_for_whole`.
