# Listings by a cluster library

## The problem

A library sends `KEYS`, `SCAN`, `DBSIZE` or a flush to each node of its slot map. If that map is old, it leaves a node out, and nothing says so. [The first fix](bugs/x53-listings-miss-a-node.md) refuses
a connection that is older than the missing node's arrival. We wanted every such listing to be complete or to fail, and programs that make a new client for it, as the manual says, to go on working.

**Both cannot be had.** Take a node that has returned. Client A fetched its map while the node was away, and has closed its connections. Client B, on the same machine, fetches one now, from another node than X.
Each opens a connection to X, and sends the same bytes. X must give both the same answer:

| X's answer | A, which omits the returned node | B |
|---|---|---|
| Its own keys | Misses keys | Right |
| An error | Right | Fails, although its answer would have been right |
| The missing node's keys too, or the whole cluster's | Complete | Gets keys twice or more, and a `DBSIZE` that is a multiple |

Knowing which maps the other nodes gave to that machine does not help, since it got both.

## Options

All were weighed on paper, and only the last was built.

| Way | Against it |
|---|---|
| Refuse by default, with a login that allows it, as for `WATCH` | It is the only one that is always right. But it stops the `reset()` of Python's `limits`, and every test suite's flush, on clusters where nothing has ever moved. They would all take the login, and be where they are now. `WATCH` differs: its other login is safe. |
| Refuse only once some node has returned or been added | It works in development, and fails for good after the first restart in production. It still misses a move between two nodes' turns, and nameless clients. |
| Every node answers for the whole cluster | Wrong for `KEYS` and `DBSIZE`, as above. Right for `SCAN`, at N times the work. Right for a flush, but one that an operator aims at one node would then delete everything. |
| One node answers for all, and the others give nothing | A client that lacks that node gets no keys at all. |
| List absent nodes with no slots | Libraries then send commands without keys to a dead node. Added nodes are still missed. |
| Track the last map that each client address was given | It needs a broadcast for each fetch, which races with the listing, and fails with two clients on one machine. |
| Keep the refusals, and take a connection that has fetched the map for a library's, even if it names none | It only narrows the hole, to clients whose connections are all newer than their map. |

## What is left

That hole stays open, in the README, with the test `a_library_with_an_old_map_and_a_new_connection_cannot_list`. So does a node that is first dialled over 10 s after a move.
`CLUSTERSCAN` misses nothing, and with `UNLINK` it is a flush that misses nothing. A user whose rules have `-keys -scan -dbsize -flushall -flushdb` gets the first option.
A server that clients take for a single one can answer for the whole cluster, because they then ask only once.
