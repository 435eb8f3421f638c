# After a failover, `import` and `restore` cannot count the keys

Rank 2. Fixed before any release had it.

**Found by** five tests of `import`, in CI. It copied every key, and then failed with "is not ready".

**Cause.** [The fix of L14](l14-nameless-library-misses-keys.md) lets only an admin count one node's keys after a move. The tools may have the applications' password.

**Fix.** `BULKCOUNT` is not guarded, since its senders check the map themselves.

**Cost.** None.

**Tests.** `an_import_from_valkey_outlasts_a_node`, and those of `tests/import/cut_off.rs`, unchanged.
