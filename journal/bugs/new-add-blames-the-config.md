# `rebalance --add` blamed the new node while the cluster had no map

Rank 3. Fixed.

After a restart of all nodes, and until there was a leader, it said that the new node had `partitions = 64` and the cluster had 0. The config was right, and nothing was changed.

**Found by** an independent tester, a model, in a record of requests and then with a script.

**Cause.** It compared the config with the map before it checked that there was one.

**Fix.** With no map it lists the cluster's problems, as `verify` does.

**Test.** `a_new_node_is_not_blamed_while_the_cluster_has_no_map`, in `tests/identity/founding.rs`, fails without the fix.
