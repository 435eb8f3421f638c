# One ledger for a table's size

**The problem.** A table that has keys only on disk cannot add them up. 0.8.0 counted in five ways: memory's tally, the change's note, a lookup or guess for each replaced key, the recorded size, and a scan that mended guesses. Testers, who were models, saw 7 MiB count as 62, and 242 MiB as 66 ([Y5](bugs/y05-expiring-fields-and-sizes.md)).

**Now.** A table with every key in memory adds up what it holds. Once it evicts, `table/ledger.rs` takes over, and only applying a change moves that. Nothing is estimated: a change that does not say its growth adds nothing, and marks the total as a guess.

## The size of a field that expires on disk

| Option, weighed on paper | Verdict |
|---|---|
| Read the value | Exact, with no new format. But a step expires 256 fields, and each may have 8 MiB. |
| Take the length from the run's index | Only a large value has a block of its own, and the index has that block's length, not the value's. |
| A better average | Any average drifts, since holds are smaller than what stays. |
| **The length in the row that lists the field under its deadline** | Kept. That row was empty, and expiry reads it anyway. It costs 1 to 4 bytes a field. |

0.8.0 can read such a row, but as an active it would change a value and leave the length stale. So lengths are written from cluster version 4 on.

A hash with an older field loses its recorded size, as before. Its later edits now state their growth all the same, since that needs only the rows that they replace. Only its deletion is a guess.

## Correcting a guess

| Option | Verdict |
|---|---|
| The scan of 0.8.0, without its limit of 4 MiB of blocks | It would hold large values beside a merge's, and runs only for a table that knows that it has guessed. |
| Whole merges count, and tell the table in memory | An idle table would forget that at each start, and merge again. |
| **Whoever writes a run with all of a table counts it, into its footer** | Kept. That covers whole merges, copies that arrive and `mend`, and corrects errors that nobody knew of. It covers the number of keys too. |

A table with a guess asks for a whole merge, which runs when no other is due. 0.8.0's totals can be wrong with no mark, so they count as guesses: the state's flag is now 2 for an exact size, which 0.8.0 takes for a guess.

## What it costs

- After the upgrade, each node rewrites its runs once, at the lowest priority.
- While an active of 0.8.0 edits a hash that has lost its size, or a node replays a log of 0.7.0, the total stands still until the next round and merge. So does the total after the deletion of such a hash, for 30 s or more.

## What we kept, against the plan

The plan had only `apply` add to the total, on every table. But backups and `tail` fill tables from changes without notes, and have no runs to count. Memory's own tally is exact for them, and spares a decoding of each change.
