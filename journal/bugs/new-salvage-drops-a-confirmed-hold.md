# The salvage drops the confirmation of an older hold

Rank 1, after several faults. Fixed.

A hold was taken before a gap in the log, and confirmed after it by `PERSIST`. After a forced election it was a hold again, so the sold seat expired. The order that the same transaction wrote was lost too. So were renewals by `PEXPIRE`, and a new hash by `HSETEX`. The manual had promised all but edits of hashes and collections ([K1](k01-080-damage-costs-later-writes.md)).

**Found by** a tester, a model.

**Cause.** A change that edited a key was left out whole, since the gap might have changed what it built on.

**Fix.** Every later write is applied. If the gap did not write its key, that is exact. If it did, the key is wrong either way, and the rest of the transaction is kept. A collection takes only the elements of an edit, and works out its own length and indexes.

**Cost.** If the gap gave a hold to another buyer, that buyer's `PERSIST` confirms the earlier one's. The log does not say which value an edit built on. The alternative frees a seat that was paid for, and sells it again.

**Tests.** `an_order_is_salvaged_though_its_transaction_confirms_an_older_hold` and `a_collection_that_the_gap_wrote_gets_the_later_writes`.
