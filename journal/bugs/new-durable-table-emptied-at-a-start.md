# A start that could not read its journal emptied a durable table

Rank 1. Fixed. It was the rest of [X6](x06-read-error-erases-copy.md), which a tester found, a model.

**How it showed.** The ledger's only copy started once with an unreadable manifest. With the manifest back, its deposits were gone.

**Cause.** A stand-in is empty, and a durable table has only one set of files. So the start emptied those, and kept no fallback.

**Fix.** A stand-in needs no table, since it serves nothing. It now leaves the table alone, and empties it when it journals the old copy's deletion. Any table that does not match its journal gets a stand-in, and falls back as other copies do.

A start that can read neither a table's checkpoint nor the log is refused, before it records any damage. A fallback would not know where the copy stood, and could later pair the old log with a refilled table.

**Cost.** The old table takes its space until the copy joins an active. If both faults last, the node stays down until its folder is emptied, which also costs its sound copies.

**Tests.** The ledger's `the_only_copy_outlasts_a_start_that_cannot_read_its_manifest`, the same for its checkpoint, its log and both, and `a_table_that_was_given_up_is_emptied_and_does_not_come_back`.
