# X69: `restore` and `import` succeeded without a hash

Rank 1. Fixed.

A client sent one `HSET` to a hash of 200,000 fields while a restore was sending its deadlines. The restore succeeded, and the hash had only the client's field. So did an import.

**Found by** a tester, a model, on real processes.

**Cause.** The `HSET` replaced the unfinished hash. A node that finds a finished key where a part should go must tell a resend from a conflict, and it asked only whether
the part's elements were in that key. A part with nothing but deadlines passes that test against any hash. Two more cases passed it: a client that writes the very
elements of the last part, and a small hash whose fields all expire, since any field with a deadline was allowed to be missing.

**Fix.** The first part also writes an *intent*: a field of a reserved hash, named after the key. The last part deletes it, in the same change that finishes the collection. So a
finished key beside an intent is a client's, whatever it holds. And a field may be missing only once its deadline has passed.

| Option, not built | Why not |
|---|---|
| An element in every part | A client can write that element, or it can have expired. |
| The length or a digest in the last part | Fields expire between a last part and its resend, and a source's `HSCAN` may repeat elements. |
| Fail whenever a last part is resent | A run must go on through failovers. |
| A receipt that the last part writes | Receipts must be cleared away, and a rerun has none for what the first run finished. |

**Cost.** Each part also renews that hash's expiry. An abandoned collection leaves its intent too, [until the next run](new-intent-outlives-its-run.md).

**Tests.** In `seats/tests/commands/bulk.rs`: `a_clients_hash_is_not_taken_for_the_finished_one_though_it_has_the_last_part` and `a_field_may_be_missing_from_a_hash_only_once_its_time_is_up`.
