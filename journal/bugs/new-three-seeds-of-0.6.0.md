# Data seed 74246, and control seeds 75256 and 89773

Found by [the long search on 0.6.0](../final-check.md#the-simulators). A model replayed and traced all three on `b7778e03`.

**Data seed 74246** left a partition without service. Node 3's copy was behind. Node 0's then failed, and node 1 started with a damaged checkpoint.
So the failed copy alone had the last commits, won the election, and could give no snapshot. Nothing was lost.

That is [X7](x07-bad-block-costs-the-partition.md), which `mend` now ends. `a_bad_block_costs_only_its_own_keys`, in `tests/memory/bad_blocks.rs`, has the same three copies on real nodes, with no seed.
The simulator [excuses only that wait](new-simulator-left-out-a-pair.md).

**The control seeds** were the simulator's fault. It put another application at the addresses of both founders, on blank folders, and asked that to found a cluster.
It rightly did, and the checker took it for an intruder. The simulator now leaves one of several founders alone. No check changed.
