# K29, in Y90: moves between busy nodes take twenty times as long

Rank 2. Open, and a quarter as long.

**Found by** a tester (a model), once. Under a sale that left four nodes no room, 60 moves of 50 MiB in all took 54 s, which is 20 times as long as under a light one.

**Cause.** `Pace::may_copy` let a node with no room begin one move a second, whatever the partition's size. These had under 1 MiB each.

**What was done.** Such a node begins 8 MiB of copies a second, sent and received together. A copy counts as 256 KiB at least, and as 8 MiB at most, so large ones begin as often as before.

The same 60 moves now took 13.6 and 14.2 s on a crowded machine, against 0.7 and 0.9 s under a light sale. On a quieter one they took 16.4 s, against 0.4.

Once [a false debt](new-few-busy-partitions-are-not-lent.md) was gone, they took 10.0 s against 0.4, in one run on a crowded machine.

**What is left.** They went at 5 or 6 a second. By arithmetic that allowance accounts for about half of the time. Lag also lowers the number of moves at a time, and a sender yields for 4 s. We did not time those apart.
A larger allowance takes the time from requests that are already late, and has not been measured.

**Cost.** An overloaded node gives more of its time to small moves, for a shorter while. Its snapshots still have only an eighth of a core.
K29's [unexplained pauses](k73-unexplained-pauses.md) are a separate matter, and stay open.

**Tests.** `small_moves_between_nodes_without_room_take_at_most_five_times_as_long`, in which they used to take 30 s, against 1.2 s with room.
Expected to fail: `moves_of_a_few_megabytes_without_room_take_at_most_five_times_as_long`.
