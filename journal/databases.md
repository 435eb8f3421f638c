# Databases that act as one server

## The problem

A gateway gave plain clients one address, but not one keyspace. Of 11 such programs, a single node passed 3. The others got `CROSSSLOT`, had a script name a key that it had not declared, or sent `SELECT 1`.
Transactions across partitions would need a second commit protocol. These programs' data is small beside a sale's, so each of databases 1 to 15 lives in one partition. The price is that it has one table thread, and must fit one node.

## Where the database goes

| In | Option | Outcome |
|---|---|---|
| A stored key | A field in every entry | Runs have no flag left, and every comparison would have a second sort key. |
| | The names that `restore` reserves | Clients of 0.7.0 cannot have written those, but its `restore` drops them in silence. |
| | **Chosen:** 8 random bytes and a hash tag before the name | No format changes, and the tag gives the slot. Database 0 refuses such names. An older key has one by chance once in 2^84, or if its writer had read this code. |
| A request | The port rewrites the keys | Rights, watches, `KEYS` in Lua and the slow log would each have to undo that. |
| | An opcode before the program | Five readers of programs would have to skip it. |
| | **Chosen:** the request's tag | Programs keep their format. The table thread adds the prefix just before a handler runs, for commands and scripts alike. Seven replies that name a key take it off again. |

Database 0 pays one comparison for each command, and one of a key's first byte in the port and in the encoder. That was not timed.
Other databases copy each command's words once more.

A command with no key also goes to its database's partition. So `PUBLISH` keeps its place behind a `SET`, and a script needs to declare nothing.

## `DBSIZE`

| Option | Outcome |
|---|---|
| Count by a scan | It can meet a key twice, and database 0 would have to scan 15 partitions to leave the others out. |
| A key that holds the count | Expiry would have to read it from disk, and followers to hide it. |
| **Chosen:** a note on each change, summed in the table's state | It follows aborts, snapshots and restarts as the size does. |

A state can be lost, and a count of 0 would then be a wrong answer. But runs have these keys side by side, so a table that opens with no state counts them. One of 0.7.0 is spared that read.

## Followers

[The design on paper](formats-of-0.8.0.md#databases) had `tail` show the database as a field, and nodes refuse old observers. A reader that ignores an unknown field would take one database's key for another's.
So `tail` has that field, but shows one database, which is 0 unless it is told. An old observer sees the prefix as part of a binary name, which is harmless: its backup restores to the same database. That left backups with no change at all.

## Rights

Valkey gives a new user every database. Here that would open the job queues to every existing seller's login, so a user has only 0. The cost is that `FLUSHALL`, `SLOWLOG GET` and bulk writes now need `alldbs`.
`FLUSHDB` outside database 0 needs no admin password, since Django and Laravel clear their caches with it.

## Checks

Every seed of the differential test runs in database 1 too, with keys of four slots, and checks after each request that no key is in another database. Half of the clients of `chaos --gateway` are there, under the names that the other half use in database 0.
The simulator has no databases.

## What stands in the way

- `FLUSHDB` takes many changes, so it is not atomic, and neither a transaction nor a script can hold it. The same goes for `KEYS`, `SCAN` and `DBSIZE`.
- A database cannot be placed. It shares its partition with some of database 0, and moves as one piece.
- There is no `MOVE` or `SWAPDB`, and `COPY` stays within a database.
