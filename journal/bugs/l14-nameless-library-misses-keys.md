# L14: a library that a node cannot recognise misses keys

Fixed for every login but an admin's. **Found by** a review of the stated limits (a model).

After a move, nodes refuse a cluster library's `KEYS`, `SCAN` and `DBSIZE`, since its map may lack a node. One that gave no name, and fetched its map on another connection, was answered.

**Cause.** It sends the same bytes as `valkey-cli`, and we took it that `valkey-cli` is owed one node's answer. But only an operator wants that, and an operator has another login.

**Fix.** After a move, a node lists its own keys only for a connection that names no library, has fetched no map, and has the admin password or `role=admin`.

**What is left.** Such a library still misses keys if it runs as an admin, as it must to flush, or on a cluster with no password. Refusing those too would leave no way to ask one node, and `valkey-cli --cluster check` does that.

**Cost.** `valkey-cli --scan` and `--cluster check` need an admin's login at a node. A gateway is not affected.

**Test.** `after_a_move_only_an_admin_lists_one_node_though_it_names_no_library`.
