# K19: a second manifest that could not be renamed stopped its node

Rank 2, after several faults. Fixed. Found by a developer, a model, while fixing [X46](x46-unopenable-checkpoint.md).

**How it showed.** A manifest's inode went bad, and so did its successor's. The node then stopped at every start.

**Cause.** A manifest that cannot be renamed trades meanings with the name that it should have got. The folder remembered only one such trade.

**Fix.** It remembers them all. Each has its own empty file, whose number rises from start to start, and so gives their order.

**Cost.** None. The files have the names that they had.

**Test.** `a_second_manifest_that_cannot_be_renamed_stops_no_node`, which was expected to fail. It now also reads every seat once the fault has passed.
