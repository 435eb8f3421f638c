# A node-redis program that uses `UNWATCH` stops selling

Rank 2. Fixed for ioredis and node-redis. It came with [X56's fix](x56-watch-login-loses-a-watch.md).

**Found by** the tester of that fix, a model. One client watched a sold seat, sent `UNWATCH`, and then sold 0 of 10 free seats. On 0.6.0 it sold all.

**Cause.** These libraries send `UNWATCH` to any node, even with a routing key. The next `WATCH` is then a second one. A node cannot tell that from two callers who share a connection, so it bars the connection.

**Fix.** Make the `UNWATCH` arrive. In the mode `required`, one that finds no watch gets `ASK` for the first other node that has slots, and from there for each next one. It ends at a watch, or at the last node.
The `ASKING` before it tells a node that the walk has begun, so nodes share no state.
A watch that a move left behind does not end the walk. At first it did, and a second tester's client was barred after about ten drains.
An `UNWATCH` that arrives with a `WATCH` behind it starts no walk. ioredis follows `ASK` in a pipeline too, and the walk came back and ended the new watch.

| Other option | Judgement (on paper) |
|---|---|
| Lift the bar | Callers who share a connection sell a seat twice |
| Keep all open watches, and check each that covers the transaction | Safe, but a client could never write a key that changed after it gave up a watch of it |
| `MOVED` | It changes the library's slot map, and does not mark the walk's start |

**Cost.** Up to one round trip for each node. An `UNWATCH` with no watch raises `ASK` on one node's client, whose connection looks like a cluster client's. It takes a second node with slots.

**What remains.** iovalkey does not name itself. A walk that meets a frozen node, or the library's limit on redirections, raises an error and may leave the watch open. A 0.6.0 node ends the walk with `OK`.

An `UNWATCH` that is not sent alone is open too. A tester, a model, ran ioredis's cluster client on three nodes with no fault. No seat was sold twice.

| Use | Failed rounds of 60 | On 0.6.0 | Cause |
|---|---|---|---|
| `WATCH a`, then a pipeline of `UNWATCH`, `WATCH b`, `GET b` | 30 | 0 | No walk starts, so the watch of `a` stays and bars the client |
| A pipeline of `UNWATCH`, `EXISTS k`, `WATCH k` | 41 | 0 | The walk comes back and ends the new watch: `EXECABORT` |
| `unwatch()` and `watch()` in one tick | 50 | 0 | The same |

The last two came with the walk. `an_unwatch_is_not_sent_on_if_a_watch_comes_later_in_its_pipeline` shows the second, and is expected to fail.

**Tests.** `an_unwatch_that_finds_no_watch_is_sent_to_each_node_in_turn`, and `check_unwatch` in `tests/clients/redirections.py`. `a_client_whose_unwatch_went_to_another_node_can_watch_again` has no name, and is expected to fail. So is `a_client_that_follows_no_redirection_can_send_a_needless_unwatch`.
