# A drill's waiting `backup` kept the original's out of their folder

Rank 3. Fixed.

While a drill's `backup` waited up to 60 s for silent nodes, the original's run in that folder failed with "another backup is using it".

**Found by** a model, as a lead. A developer (a model) reproduced it on 0.4.0.

**Cause.** The run took the place's lock before it [checked for a copy](new-drill-backs-up-to-the-original.md).

**Fix.** It checks, and waits, before it takes the lock. It checks again under the lock, since `head` may have been replaced.

**Cost.** One more read of `head` at the start.

**Test.** `a_run_that_waits_does_not_keep_others_from_the_place` in `tests/backup/histories.rs`, which fails on 0.4.0.
