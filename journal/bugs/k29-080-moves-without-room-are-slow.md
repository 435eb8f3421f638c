# K29, in Y90: moves between busy nodes take twenty times as long

Rank 2. Fixed.

**Found by** a tester (a model), once. Under a sale that left four nodes no room, 60 moves of 50 MiB in all took 54 s, which is 20 times as long as under a light one.

**Cause.** `Pace::may_copy` let a node with no room begin one move a second, whatever the partition's size. These had under 1 MiB each.

**Fix.** Such a node begins 8 MiB of copies a second, sent and received together. A copy counts as 256 KiB at least, and as 8 MiB at most, so large ones begin as often as before.

**Cost.** An overloaded node gives more of its time to small moves, for a shorter while. Its snapshots still have only an eighth of a core.
K29's [unexplained pauses](k73-unexplained-pauses.md) are a separate matter, and stay open.

**Test.** `small_moves_between_nodes_without_room_take_at_most_five_times_as_long`. They took 30 s, against 1.2 s with room.
