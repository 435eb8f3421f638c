# Changing a large string's expiry stalled its partition

Rank 2. Fixed.

Pipelines of `PEXPIRE` on strings of 1 MB took 150 times as long as before, most were refused, and other clients of the partition waited. No release had this bug.

**Found by** the tester (a model) who tried to break [the counting of staged items](k65-small-requests-take-much.md), which caused it. Its author had taken it for a small cost.

**Cause.** The staged item shares its value with the committed one, and was charged for all of it. At 4 MiB the partition waits for its changes to be applied, which takes up to 50 ms.

**Fix.** A shared value is not charged. A long string that is itself only staged stays charged when it is superseded, or a `SET` and an `EXPIRE` would hide it.

**Test.** `a_new_expiry_counts_a_large_value_as_staged_only_if_it_is` in `seats/tests/table/behaviour.rs`, which failed before.
