# One bad sector with keys and their index cost a whole copy

Rank 1, fixed. Found by a model, in reading the fix of [X7](x07-bad-block-costs-the-partition.md).

**How it showed.** A start could not open the run, so the copy waited. If it was the only current one, forcing the election lost all of it.

**Cause.** An index is built again only from sound keys. In most small runs one sector has the keys, the index, the footer and its duplicate.

**Fix.** Each layer ends with the XOR of its sectors, and two sums that show which one is bad. A start that cannot open a run, or replay a layer that has none, works that sector out, and reads it from memory from then on.
The scrubber still finds the damage, and the copy is rebuilt or mended with no loss. Merges write the runs of 0.6.0 again, when they have nothing else to do.

| Option | Verdict, on paper |
|---|---|
| One index line for the unread stretch | With no filter and no bounds, `mend` would give up every older key of a small run's partition. It is now [what follows](../gaps-in-runs.md) when the parity fails. |
| A duplicate of the index in its own sector | It costs as much space, doubles the index in memory while it is written, and still loses the sector's keys. |
| Write the restored sector back | A bad sector may take no write. |
| **Parity, used at a start** | Kept. |

**What is left.** A second bad sector in the same run defeats the parity, and leaves a [gap](../gaps-in-runs.md).
The scrubber reads only runs, so a restored sector in another layer is not reported. `mend` does not use the parity for a block that holds only keys. Nobody has tried that.

**Cost.** 4 KiB for each layer, which doubles the smallest, and one more checksum of all that checkpoints write. An upgrade from 0.6.0 writes the data once more. None of this was timed.

**Tests.** `a_bad_sector_with_keys_and_their_index_does_not_cost_its_copy`, `no_bad_sector_of_a_small_run_costs_its_copy` and `no_bad_sector_of_a_layer_without_a_run_costs_its_copy`. On real nodes, `a_bad_sector_with_keys_and_their_index_costs_no_key` and `the_runs_of_0_6_0_are_written_again_though_nothing_changes`.
