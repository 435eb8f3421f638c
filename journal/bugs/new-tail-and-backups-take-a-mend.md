# `tail` and backups take a lossy `mend` with no warning

Rank 2. Fixed.

After `mend --accept-data-loss`, `tail` prints a full snapshot without the keys that were given up, and a backup adds a moment without them. Neither says why, though both warn of a forced election. A reader of `tail` then drops what may be the last copy. A backup's earlier moments keep the keys until they are pruned.

**Found by** the engineer who fixed [the same for a standby](new-mend-at-the-source-empties-the-standby.md), a model, from reading.

**Cause.** The mended partition goes on in the same history, and arrives as an ordinary full snapshot. The map counts such losses only where there is a standby, and only a follower reads the count.

**Fix.** `mend` always counts a loss in the map before it gives keys up. A position keeps the count that it has seen, and its reader warns once when the map's is higher, as for a forced election.

**Tests.** `tail_warns_of_keys_that_mend_gave_up` and `a_backup_warns_of_keys_that_mend_gave_up`.

**Cost.** After such a loss a position has a new form, which 0.8.0 cannot read. A running reader asks for the map each second, so the warning can follow the snapshot by that much. Nothing is counted until every node runs 0.9.0.
