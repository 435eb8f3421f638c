# K29, in Y90: moves between busy nodes take twenty times as long

Rank 2. Open. No fix was tried.

**Found by** a tester (a model), once. Under a sale that left four nodes no room, 60 moves of 50 MiB in all took 54 s, which is 20 times as long as under a light one.

**Cause.** `Pace::may_copy` lets a node with no room begin one move a second, whatever the partition's size. These had under 1 MiB each.

**To try.** Pace by bytes, so that small partitions go several at a time. [The pace](../room-for-faults.md) is there because moves made requests late, so any change must be measured near the limit.
K29's [unexplained pauses](k73-unexplained-pauses.md) are a separate matter.

**Test.** Expected to fail: `moves_between_nodes_without_room_take_at_most_five_times_as_long`, where they take 30 s against 1.2 s.
