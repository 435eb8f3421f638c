# The salvage drops the confirmation of an older hold

Rank 1, after several faults. Open.

A hold was taken before a gap in the log, and confirmed after it by `PERSIST`. After a forced election it was a hold again, so the sold seat expired. The order that the same transaction wrote was lost too. So were renewals by `PEXPIRE`, and a new hash by `HSETEX`. The manual had promised all but edits of hashes and collections ([K1](k01-080-damage-costs-later-writes.md)).

**Found by** a tester, a model.

**Cause.** `Salvaged::take` accepts `SetExpiry` only for a key that it has already salvaged. Any other counts as an edit, so its change is left out whole.

**Fix to try.** Keep the new expiry, and set it on the copy's own value. But the gap may have given the hold to another buyer, and then the wrong one would be confirmed. So the change must say which value it builds on, or log the value whole. Neither was tried, for lack of time.

**Test.** `an_order_is_salvaged_though_its_transaction_confirms_an_older_hold` is expected to fail.
