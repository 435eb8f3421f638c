# A lone stale node stopped survivors that it had never heard of

Rank 1. Fixed.

A node that had missed the cluster's growth was forced. When it met the two later nodes that had taken over, they stopped, and it granted 64 of 64 seats again. No release had this bug.

**Found by** the tester (a model) who tried to break the first fix for [an unrelated takeover](new-later-takeover-both-go-on.md), which caused it.

**Cause.** "Did not give them up" was read as "removed them". **Fix.** Each side says whom it has removed.

**Test.** `the_side_that_goes_on` in `crates/control/src/side.rs`. It needs the new field, so it was not run on the faulty build. The tester's case failed there, and passes now.
