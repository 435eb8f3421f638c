# A restore's or an import's writes arrive after it has returned

Rank 1. Fixed.

The line from the command to a node was cut for 15 s. The command exited with 0, and the writes that it had given up on arrived later: 2,750 sold seats were free again, or 629 imported hashes were gone.

**Found by** two independent testers (models), one on backups and one on the tools' surroundings.

**Cause.** After a timeout the writer closed its socket and sent the keys again on a new one. TCP still delivers what a closed socket has queued, and
the nodes could not tell those `MSET`s and `DEL`s from an application's.

**Fix.** Every write names its run, and each partition refuses it unless its fence holds that name. The command deletes the fences before it
reports success. Within a run a late attempt is harmless, because each write is one whole key, and does nothing if the key is there already.
[The design](../bulk-write-fence.md) has the options and the cost.

**Tests.** In `tests/backup/late_writes.rs`, `writes_that_arrive_after_the_restore_has_returned_are_refused` and
`a_killed_restore_undoes_no_later_write_even_if_it_is_never_run_again`. In `tests/import/doubts.rs`, `late_writes_of_an_import_from_valkey_change_nothing`.
All three fail with the program of `9a762b6`.
