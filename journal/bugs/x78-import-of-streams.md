# X78: `import` failed if a source with streams saved, or if a stream expired

Rank 2. Fixed.

A source that took no writes was said to have run `XINFO|STREAM`, "so it may have taken writes". And with streams expiring, every import ended with the source's `ERR no such key`.

**Found by** a tester, a model, on real processes.

**Cause.** After a save, `import` judges the source by the commands that it has run, and did not know its own `XINFO` for a read.
And `XINFO` and `XPENDING` answer a missing key with an error, where the reads of other types give an empty page.

**Fix.** `XINFO` is on the list of harmless commands, and those two errors end the reading of that stream. If a client's deletion caused them, the check for writes still fails the import.

**Tests.** In `tests/import/doubts.rs`: `an_import_does_not_take_its_own_reads_of_any_type_for_writes_when_valkey_saves` and `streams_may_expire_while_they_are_imported_from_valkey`.
