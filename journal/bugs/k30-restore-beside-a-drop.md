# A restore or a check beside a drop called a sound backup damaged

Rank 3. Fixed.

If the daily drop ran while a restore or `--check` was reading, that command failed with "the backup is damaged".

An independent tester of the backup commands, a model, found it.

**Cause.** A missing file always meant damage, although a drop deletes files that a reader has already listed.

**Fix.** A reader that misses a file reads `base` again. If that has changed, `--check` starts over. A restore fails, says that the backup is intact, and can be
run again. It does not go on by itself, since the moment that its first passes wrote may be gone.

**Test.** `upkeep::a_restore_that_a_drop_overtakes_says_so_and_can_be_run_again` in `tests/backup`. The tester's script passed for `--check`, which has no test of this.
