# Snapshots at the addresses that `move` had left sold for good

Rank 1, fixed. Found by a tester (a model): 16 of 16 seats were sold twice, and both sides were healthy, with one lineage.

**Cause.** Only `recover` recorded the addresses that it left, so nobody called the snapshots. A call would not have helped, since their map had the caller elsewhere.

**Fix.** From cluster version 2 the map counts moves and removals, and keeps the last 64 addresses that they left. Every member calls those.
Snapshots that run alone raise their terms and versions, but not that count, so the count decides whose roster is the cluster's.
A registered process that such a roster lacks exits, and no process registers in a map with a lower count than it has heard of.
Nothing is written to the folder, since a node may be moved back to its address.

**Cost.** Each member calls up to 64 more addresses, twice a second. Those left before cluster version 2 are not called. From version 3 the map [keeps the older ones too](../old-machines.md#calling-every-address-that-was-left).

**Test.** `snapshots_do_not_serve_at_the_addresses_that_their_nodes_left_one_by_one`.
