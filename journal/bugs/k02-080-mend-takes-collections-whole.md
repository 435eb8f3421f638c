# K2: `mend` fetched a collection only whole

Rank 2, after several faults. Partly fixed. A known issue of 0.8.0, found by a developer, a model.

**How it showed.** Two copies with different bad blocks in one hash could not mend each other, and no copy could supply a collection of over 24 MiB. The operator had to give up keys that still existed.

**Cause.** A bad block's range was a range of keys, each with all of its rows.

**Fix.** A block that starts among a collection's rows now names those rows, and the other copy reads only them and the head. They are used only if both heads have the same seqno, so both copies have the same version of the collection.

**What is left.** A collection is still fetched whole, up to 24 MiB, if the bad block has its head, or a [gap](../gaps-in-runs.md) reaches into it. So are the keys in the wide range of a small run's block. Without its head, nothing says which of the older runs' rows still count.
Lifting that limit takes an excerpt that is streamed from one frozen copy to a file, which we did not build. `a_copy_supplies_a_hash_of_25_mib` is still expected to fail.

For the same reason a copy that has lost the head supplies none of the rows. We had expected `two_copies_mend_each_other_within_one_hash` to pass, but one of its two bad blocks has the head, so it is still expected to fail. The rows of that run and of newer ones would be safe to supply, if no older run has the key. That needs an excerpt without a head.

**Formats.** `mend` needs the same release at the command and at the nodes that it asks.

**Tests.** `two_copies_mend_each_other_among_the_rows_of_one_hash`. `bad_sectors_cost_only_the_keys_between_their_neighbours` mends 200 spoilt disks that have collections.
