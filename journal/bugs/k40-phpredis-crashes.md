# phpredis 5.3 crashes when a node is added or returns

Rank 2. Partly fixed.

Unless it logs in as the user `phpredis`, a phpredis 5.3 client that is redirected to a node which had no slots when the client was made ends its PHP process. Even then it can, if it is sent on from a node that was added since to another that it does not know. The fault is the library's: make new clients after adding a node.

**Found by** the project's own test of the libraries, [in every run](../dead-node-reminders.md#phpredis-crashes-on-a-node-that-it-does-not-know).

**Cause.** It walks the old owner's list of replicas, which does not exist, since `CLUSTER SLOTS` lists none.

The node must either list a replica, or never send that `MOVED`. phpredis sends nothing but `CLUSTER SLOTS` on the connection that fetches the map, in the same bytes as any other client.

| Option | Judgement |
|---|---|
| List the real replicas to everybody, or to every nameless client | Each address then has two roles. redis-py keeps the last role that it reads, and its `scan_iter` skips nodes in silence. |
| List a replica at an unknown address, `?` | Libraries that send a command to every node would dial it. It also breaks the promise that the listing has actives only. |
| List nodes that have no slots | The reply has no place for them, and a node that is added later is still unknown |
| `ASK` in place of `MOVED` | The node cannot know how old a client's map is, and every other client would pay two hops for ever |
| Let it name itself by its user name, the one word that it can be made to send | Built |

Only the last was run. The rest is from reading the libraries.

**Fix.** `phpredis` is a second name for the one user. Such a connection sees each active listed as its own replica, which also works with one copy.

A tester (a model) then crashed it with two nodes that returned. A node that phpredis learns of from a `MOVED` has no replicas in its map. So the nodes with no actives are now listed as replicas too, and
a `MOVED` to one makes it fetch the map. A node that is added later cannot be listed beforehand.

**Tests.** In `tests/clients`, the named flow now runs through every fault. A nameless one runs beside it, and `expect_crash` fails unless that one crashes.
`phpredis_is_told_of_a_replica_for_every_active` and `phpredis_is_told_of_a_node_with_no_actives_as_a_replica` are in `tests/routing/maps.rs`.
