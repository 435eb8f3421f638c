# A drop destroyed recent moments while the nodes' clocks were days ahead

Rank 1. Fixed.

With most nodes' clocks 8 days ahead, `--drop-older-than 7d` dropped moments that were seconds old.

**Found by** the developer of [K18](k18-drop-by-own-clock.md), a model, as a lead. Another reproduced it.

**Cause.** The age was taken from the newest moment's Unix time, which had jumped.

**Fix.** The age is counted back through the spans, and the [gaps](new-unnoticed-step-back.md) that most nodes have seen pass. A jump is in neither.
Going by cluster time would not do, since that jumps too when all nodes start with wrong clocks. Nor would the drop's own clock, which may have the same time server.

**Cost.** The time from a moment to the next restart of most nodes does not count, nor that between the spans that earlier versions wrote. A drop then keeps more.

**Test.** `a_drop_keeps_young_moments_while_the_nodes_clocks_are_days_ahead` in `tests/backup/clocks.rs`.
