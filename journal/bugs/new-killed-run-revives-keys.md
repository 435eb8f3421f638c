# A killed restore or import could bring back a deleted key

Rank 1. Fixed.

If a run was killed and never run again, a write that was still on its way could create a key that a client had since written and deleted.

**Found by** the developer of [the fence](../bulk-write-fence.md), a model, who recorded it as a limit. Another reproduced it with a line that holds requests back.

**Cause.** `BULKSET` left alone a value that was newer than its fence, but not a deletion. A deletion looks like the expiry of one of the run's own keys, and its tombstone is purged.

**Fix.** Each `BULKSET` carries a version of the partition. If an absent key may have changed since, as `WATCH` would judge it, nothing is written, and the reply is the present version.
A run that is alive sends the command again with that. A dead one cannot.

| Option | Why not |
|---|---|
| Fail the run on any later tombstone or purge | Holds that end during a long restore would fail it. |
| Let the fence expire | It rests on clocks, and a run must outlast a minute's outage. |

A late write can still create a key that no client has ever written. So can any request whose sender was killed.

**Cost.** Two more lookups for each new key, and a second sending after a purge. `restore` and `import` must be of the nodes' version.

**Tests.** `a_killed_restore_brings_back_no_key_that_a_client_has_deleted` in `tests/backup/late_writes.rs`, and `a_deleted_key_comes_back_only…` in `seats/tests/commands/bulk.rs`.
