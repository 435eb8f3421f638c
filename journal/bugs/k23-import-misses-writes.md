# An import misses a write if the source then saves

Rank 1. Fixed.

A write to the source during an import was not copied, and there was no warning, if the source saved itself before the import ended.

**Found by** an independent tester of backups (a model).

**Cause.** The only evidence was `rdb_changes_since_last_save`, which a save sets back. And a write that it did show gave a warning and exit code 0.

**Fix.** That count decides only if there was no save. Otherwise `INFO commandstats` does: any command that has run, and is not known to be harmless,
fails the import. Commands in scripts and transactions are counted singly, and refused ones are not counted. The same check runs after the first scan, so
applications that were not stopped are usually noticed before anything is written.

**Rejected.** Failing on any save: a source that has just been stopped usually saves within minutes. The replication offset: it stands still without
a backlog, and moves with pings and expiries. Asking `COMMAND` which commands write: the manual's ACL user may not.

**Cost.** If the source saves while a client runs a read that the list lacks, such as `LRANGE`, the import fails and names it. A rerun passes, since nothing is left to save.

**Test.** `an_import_fails_if_valkey_takes_a_write_or_evicts_but_not_if_it_saves_or_keys_expire` in `tests/import/doubts.rs`, which fails with the program of
`9a762b6`. It replaces the half of an older test that expected the warning.
