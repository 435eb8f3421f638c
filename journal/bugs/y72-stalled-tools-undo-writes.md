# Y72: a stalled `restore` brought back old functions, and a stalled `export` freed sold seats

Rank 1, fixed. A tester, a model, found it.

**How it showed.** A run was suspended, a second succeeded, and the application wrote. The first woke, and put back the backup's library, or 50,000 free seats on Valkey.

**Cause.** A run's fences are keys, and libraries are not. `export` sent `REPLACE` with every key and library.

**Fix.** `restore` and `import` list the functions, check that the marker is still theirs, and then load on condition that no user or library has changed since that listing.
`export` replaces nothing. It fails at a key that it has not sent itself, takes a library that is there with the same text, and refuses one with another before it writes.

The dry run of `import` now also finds libraries that together pass the cluster's limit.

**What is left.** Valkey has no fence, so a woken `export` can recreate keys that were deleted there, until it meets one that exists. A `WATCH` would need a key of ours in each slot, and would not outlast one `EXEC`. The manual says to kill a stalled export.
One late load can also add a library if no user or library has changed at all since its run was replaced. That undoes nothing.

**Tests.** `tests/import/stalls.rs` holds each tool up at a random request. `an_export_replaces_no_key_and_no_library_on_valkey` has the refusals.

**Cost.** Two more round trips for each library. `export` keeps 8 bytes for each key of the partitions that it is reading.
