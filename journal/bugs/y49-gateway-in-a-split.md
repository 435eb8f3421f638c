# Y49: in a split, a gateway serves nothing, though nodes do

Rank 2. Open: the worse ranks took the time.

**Found by** a tester (a model). Of seven nodes, three voters were cut from the other four. The four went on with the partitions that had a majority among them, but a gateway that reached all seven refused those keys.

**Cause.** Not traced. Probably the three change the map, and the gateway routes by the newest that it has seen, which names actives that cannot be elected.

**Test,** expected to fail: `in_a_split_a_gateway_serves_the_keys_that_the_nodes_do`, in `tests/gateway/faults.rs`.
