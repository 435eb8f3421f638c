# The login says whether a transaction needs its watch

## The problem

A watch is state of one connection. If a library sends `EXEC` on another connection, the node sees exactly the bytes of a plain transaction, runs it, and sells a seat twice.

We had answered that with a list of libraries that may not `WATCH`. The list was wrong four times:

| We believed | A tester (a model) found |
|---|---|
| Only five libraries lose a watch | [node-redis](bugs/new-node-client-is-shared.md) sold 50 seats of 50 twice |
| redis-py is safe | [Before 8.2](bugs/new-old-redis-py-loses-its-watch.md), 9 of 9 |
| Unsafe libraries give their names | [redis-rb](bugs/new-redis-rb-follows-moved-from-its-watch.md) does not: 10 of 10 |
| redis-py 8.2 is safe | With `health_check_interval` it reconnects in silence: 10 of 10 after a restart |

The last depends on a setting that no node can see. So no list can be right.

## Options

Only the chosen ones were built. The others fail on a case that needs no measurement.

| Option | Judgement |
|---|---|
| Add redis-py 8.2 to the list | Leaves every nameless and every future library |
| Remove `WATCH` | Safe, but programs that rely on it must be rewritten as scripts |
| Require a watch for every transaction | Breaks plain transactions, which are far more common |
| Have the connection ask for that with a new command | A library that loses the watch loses that command too |
| Require it by a key in the config | Configs can differ, and a watch made at a strict node could be used at a lax one |
| **Require it for a login, `watch`** | Chosen. The login is the one thing that every library repeats on every connection |
| **Refuse `WATCH` to the default login** | Chosen. The developer meets the error at the first run, and not a buyer in a failover |

`watch = "unguarded"` gives the default login Valkey's behaviour, for programs that cannot be changed. It is off because it brings the double sale back.

## Details

- **Every written key must be watched**, and not just some key. In a pool, a connection may carry a watch that another caller left open.
- **The login `watch` makes no plain writes.** We first allowed them (`99b7d1c`), so that one client could do everything. A tester (a model) then sold 2 seats of 12 twice with phpredis,
  which [sends the rest of a broken transaction](bugs/new-phpredis-splits-a-transaction.md) to another node with no `MULTI`. Those bytes are a plain write's, so refusing all of them is the only fix. redis-py, valkey-py, valkey-glide, ioredis, iovalkey and node-redis held without it.
- **A script's declared keys count as written**, unless it is run by `EVAL_RO`. It may write others of the slot only if they are watched too.
- **The error in place of `MOVED` for nameless libraries is gone.** A library that follows the `MOVED` now gets `EXECABORT` at the other node. That ends [its price](bugs/new-abandoned-watch-errors-in-a-move.md).
- **A second `WATCH` is refused** in the mode `required`: see [X56](bugs/x56-watch-login-loses-a-watch.md).
- **A refused `WATCH` still hides the next `MOVED`.**
- **Where only admins have a password**, any password logs in as `watch`, with no admin rights. The first draft left such clients no way to choose the mode.

## What no node can see

Programs that send two `WATCH`es, or share a connection, are refused whenever a node can see that. In two cases their bytes are exactly those of a correct program:

- The connection is replaced between the two `WATCH`es.
- Between them, a third caller who never watched sends `UNWATCH` or a transaction on the shared connection.

## Cost

Every program that uses `WATCH` needs a second client, or the line in the config. A connection of the login `watch` keeps its watched keys twice, which counts toward the port's memory.

## Tests

`tests/routing/watch_modes.rs` on real nodes, and `tests/clients/lost_watch.py` with redis-py's health check.

## In detail

This describes commit `121f299e`.

### The modes

**The default login cannot use `WATCH`.** Prefer a script or `SET IFEQ`, which need no special login, and take fewer round trips.

The reason is that a watch belongs to one connection. Most libraries can silently reconnect, or follow a `MOVED`, between `WATCH` and `EXEC`. On Valkey the
transaction then runs unguarded, and a seat can be sold twice. What every library does repeat on a new connection is its login, so here the login says whether a watch is required:

| Mode | Who has it | `WATCH` | `EXEC` |
|---|---|---|---|
| `refused` | The default login | An error, and the connection's next `EXEC` fails too | Runs |
| `required` | The login `watch` | Works | `EXECABORT`, unless this connection watches every key that the transaction writes |
| `unguarded` | The default login, with `watch = "unguarded"` in the [config](../docs/configuration.md) | Works | Runs, as on Valkey, even if the watch was lost |

So make a second client for watched transactions. It logs in as `watch`, with the usual password, or with any if clients need none:

```python
watcher = redis.RedisCluster(host="127.0.0.1", port=7000, username="watch", password="none")
with watcher.pipeline(transaction=True) as transaction:
    transaction.watch(seat, order)
    if transaction.get(seat) == token:
        transaction.multi()
        transaction.persist(seat).hset(order, "seat", seat).execute()
```

- After nil, start again from `WATCH`. phpredis gives that nil as an array of `false`, so test an element. After any error between `WATCH` and `EXEC`, end the watch first. A watched `EXEC` that was not applied answers nil, never `MOVED` or `TRYAGAIN`.
- Name all the keys in one `WATCH`, before you read them, and end it with `EXEC` or `UNWATCH`. **A second `WATCH` is refused**, and ends the first. Unless the first one's slot has moved meanwhile, that connection can then never watch again, so make a new client.
  The same follows from a watched transaction that writes only unwatched keys.
- ioredis and node-redis send `UNWATCH` to any node. One that finds no watch gets `ASK`, which takes it from node to node. So **send it alone, never in a pipeline, and await it** before the next `WATCH`. Otherwise it can miss the old watch or end the new one. Make a new client if it fails, and allow more redirections than there are nodes: the default is 16. One node's client raises that `ASK`, which is harmless there.
  iovalkey gets no such help: end its watches with a transaction that only reads a watched key.
- The login `watch` may read as usual, but may write only in transactions. Otherwise a library could send the second half of a transaction to another node, as plain writes.
- The keys that a queued `EVAL` or `EVALSHA` declares count as written. If it writes another key that is not watched, `EXEC` fails and nothing is applied. A transaction that writes no key needs no watch.
- Give each caller a connection of its own. Callers who share one are refused as soon as their watches overlap. ioredis, node-redis, valkey-glide and redis-rs share one unless you make a client for each.
- After a `WATCH` that failed or was redirected, the connection's next `EXEC` on that slot fails too, however much later: with nil if it watches other keys, and otherwise with `EXECABORT`. `UNWATCH` clears that.
- A connection gets one error in place of `MOVED` after a `WATCH` that its login may not send. The library would follow the `MOVED` to a node that knows nothing of that.
