# Y49: in a split, a gateway serves nothing, though nodes do

Rank 2. Fixed.

**Found by** a tester (a model). Of seven nodes, three voters were cut from the other four. The four went on with the partitions that had a majority among them, but a gateway that reached all seven refused those keys.

**Cause.** The three count the four as dead, and begin elections that cannot end. Their map names no active for those partitions, and the gateway went by the newest map.

**Fix.** A gateway keeps a partition's last active while the map counts that as dead and names no other. That is no worse than having an old map: a node that cannot commit refuses.

**Test.** `in_a_split_a_gateway_serves_the_keys_that_the_nodes_do`, which was expected to fail before.

**Cost.** If an active freezes and no election can end, writes go to it until its link times out. Those get `AMBIGUOUS`, where some got `TRYAGAIN`.

**Another design** was built at the same time, and passed the tester's script too: the commit "Route a gateway by the maps of the nodes that it is linked to". It sends nothing to a frozen active, but takes 50 more lines and lets routes go back. It was reverted, since this one had landed.
