# A drill's folder without its Raft file replaced the real data

Rank 1, fixed. Found by a tester (a model), on real processes.

## How it showed

A drill's data folder was put on a real node, which refused it. Once `raft/` was deleted or had one bad byte, the node joined, and never caught up.
After a whole move, with no `--accept-data-loss`, the drill's data replaced all real copies: 16 of 16 seats had the wrong buyer, and `status` said healthy.

## Causes

1. Only the Raft file named the lineage, so the node counted as blank. The drill's epochs are an era above the real ones, so its copies won the next elections.
2. Every `recover` published its elections as forced, which lets a diverged copy discard its committed records.

## Fix

The file `lineage` labels the data. It is synced before the data path sees a map of that lineage, and a folder of 0.6.0 gets it at its first start.

| The folder has | The node |
|---|---|
| A label, and no Raft file | Joins or is recovered only with that lineage, passes it to no blank node, and takes no part in a founding. |
| A label, and another lineage's Raft file | Does not start. The Raft file repeats the label, so a crash just after a `recover` is told from this. |
| A Raft file, and no label | Writes the label again. |
| Data, and neither | Does not start. |

From cluster version 2, a `recover` that gives nobody up leaves `forced_epoch` alone. Observers still start afresh after any recovery, since restored folders may lack what they were sent.

A lineage in the log's manifest would also have done. It was not built: the label changes with the Raft file, and one writer for both keeps their order simple.

## Cost

One more small file, and one more sync at a node's first start in a lineage. A folder of 0.6.0 whose Raft file is lost before its first start with this version must be emptied by hand.

## Tests

- `tests/identity/drill_folders.rs`: `a_drill_folder_without_its_raft_file_neither_joins_nor_is_recovered` and `data_does_not_start_beside_another_lineages_raft_file_or_with_no_lineage`.
- `crates/cluster/tests/cluster/elections.rs`: `only_a_recovery_that_leaves_a_member_out_lets_copies_discard_their_commits`.
