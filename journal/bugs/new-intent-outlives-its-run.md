# A finished import left keys of an interrupted one

Rank 3. Fixed. The fix for [X69](x69-restore-succeeds-without-a-hash.md) brought it.

An import was killed inside a large hash, which then shrank at the source. `import --overwrite` succeeded, and a reserved key stayed for a day. `SCAN` showed it, and a plain import refused the cluster for it.

**Found by** a tester of that fix, a model, on real processes.

**Cause.** Each collection's intent was a key of its own, which only that collection's last part deleted. A later run could not find it.
The unfinished collection itself stayed too if the source no longer had that key, as it did in 0.6.0.

**Fix.** A partition's intents are the fields of one hash. The change that opens a fence deletes that hash, and each unfinished collection that it names. No earlier run can write after that change.
To delete an intent whenever its key is written whole would cost a lookup for every key, and would miss the keys that are not written again.

The tester also saw that `HSET braidstream:unfinished-restore` was accepted, after which every run failed with `WRONGTYPE`. Only `SET` had been refused, and a restore would have dropped a client's key with a reserved name.
The table now refuses every write of a reserved key that does not come from a bulk command.

**Cost.** Each write compares its key with two names.

**Tests.** In `seats/tests/commands/bulk.rs`: `the_next_run_deletes_what_an_earlier_one_left_unfinished` and `a_client_can_delete_a_reserved_key_and_cannot_write_one`.
