# Nodes that had run by hand served nothing under their units

Rank 2. Fixed.

**Found by** a tester, a model. Every stop was clean, and `status` asked for "the latest data folders".

**Cause.** The unit's boot record named a run of the log that a checkpoint had since dropped from the manifest. So a folder that had only gone forward looked like one that had gone back.

**Fix.** The manifest keeps the salts and ends of the last 256 runs that it has dropped. That is a new list at its end, in format 5.

**Test.** `a_log_that_has_only_gone_forward_reaches_the_mark_after_checkpoints`, in `crates/log/tests/store/sync_marks.rs`.
