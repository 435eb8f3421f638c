# A restore that is run again from a shorter copy calls that copy damaged

Rank 3. Fixed.

A sound copy of a backup, made before the moment that an interrupted restore was going to, was said to lack a file.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The marker named a segment past the copy's last, and only that segment's run was compared.

**Fix.** Such a copy gets the refusal for part of another restore, which names the moment.

**Test.** `a_shorter_copy_of_the_backup_cannot_finish_a_restore_and_is_not_called_damaged` in `tests/backup/refusals.rs`.
