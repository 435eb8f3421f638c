# Functions

## The problem

Programs written for Redis 7 load a library once, and expect `FCALL` to find it on every node, after any restart. Our scripts live in each node's cache, which is empty after a start. `EVALSHA` recovers from that, since the client has the text. `FCALL` cannot.

## Where a library lives

These were weighed on paper. Only the first was built.

| Option | For | Against |
|---|---|---|
| **A record beside the users', in the map** | Raft, snapshots, `recover`, gateways and standbys already carry those. No format changes. | Backups need a field of their own. Libraries share the users' 1 MiB. |
| A new field of the map | Clearer | A new command, a new field in the gateway's chart, and another in the standby's change |
| A reserved key | Backups and `restore --until` get it for nothing | Every node must watch one partition, and a flush must spare the key. |
| A copy in every partition | A call would see changes in order with its data | 4,096 writes for a load, which can stop half way |

So a change is not linearizable: another node has it once its map does. Valkey Cluster is weaker, since each primary is loaded by itself.

## How it runs

A call is a script. The library's text is wrapped in a function, and [a short tail](../seats/src/commands/lua/library.lua) runs it and then calls the named callback. The sandbox, its limits, rights and transactions need no change.

The top level runs on every call. Keeping the closures would be quicker, but a library's variables would then pass state between calls. That state would differ between threads and nodes, and a call is sometimes evaluated twice.
A one-function library's call took [1.6 to 1.8 times Valkey's](everyday-commands.md#speed). A library of hundreds was not timed, and its text travels with each call, as a script's does.

A load must run the text to learn its functions. It is sent to a table thread as a script with no key, since only that thread bounds its time.

## Cluster clients send a load to every node

The second node would answer "already exists", and redis-py would raise that. So a node accepts the very text that it has, and the deletion of a library that is gone. A gateway looks like one server, and gives Valkey's errors from its own copy.
It passes a change to a node on a connection of its own, and answers once its own copy shows it.

## Not done

`FUNCTION DUMP`, `RESTORE` and `STATS`. A backup has only its newest moment's libraries. No test sends a library to a standby, and `chaos` calls no function.
