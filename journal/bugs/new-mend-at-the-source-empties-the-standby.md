# A mend at the source deleted the standby's good copy

Rank 1. Fixed.

`mend --accept-data-loss` gave up 75 sales at the source. The follower went on, and deleted their last copy.

**Found by** an independent tester of the tools, a model.

**Cause.** The mended partition goes on in the same history, and arrives as an ordinary full snapshot.

**Fix.** `mend` first counts the loss in the map. A follower reads the source's map before each full snapshot, and stops if the count is beyond the one that its standby has accepted.

**Test.** `a_follower_stops_and_asks_before_it_copies_a_loss`.

**Cost.** A new field of the map, from cluster version 4. A lossy mend of a source needs Raft. `tail` and backups still take that snapshot with no warning.
