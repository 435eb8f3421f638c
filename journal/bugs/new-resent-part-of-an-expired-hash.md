# A hash that had expired was taken for a client's deletion

Rank 2. Fixed.

A large hash's last part arrived, and its answer was lost. All its fields expired, and the resend got `CONFLICT`, which ends a `restore` or an `import`.

**Found by** a model, from reading, and then shown with those commands' writer and a real node.

**Cause.** The node found no key and no intent. The same is true of a hash that was abandoned for a day, whose last part must fail.

**Fix.** If every field has a deadline, the last part names the latest. Once that has passed, no key is the right result, however it came about.

| Option, not built | Why not |
|---|---|
| Go by the last part's own deadlines | An earlier part may have a field that lasts. |
| Keep intents for ever | An import that gives up a collection would leave a key behind for good. |

**Cost.** None. Nodes take `BULKSET` only from their own release.

**Tests.** `a_last_part_is_resent_after_all_the_fields_have_expired` and the next, in `tests/backup/parts.rs`.
