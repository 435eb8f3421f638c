# One rule for a node that is cut off

**The problem.** A node [kept its clients](bugs/new-control-cut-keeps-clients.md) through two kinds of cut, and [its subscribers](bugs/new-cut-off-node-keeps-subscribers.md) through all.

## Knowing it

The node inferred that there was a newer map from the reason with which its streams were closed. Streams also end in other ways.
Now its peers name their map's version on the link, and that inference is deleted (rule H5).

- Later versions go only to members that are down. Sending them to all would cost a message on every link for each map, and a busy node with a late map would drop its clients.
- A new link counts as ahead until its peer has spoken. Otherwise links that return end the cut, and the old map is given out for another second.
- An active that still has streams to a majority keeps serving, even on a node that is cut off.

**Wrong guess.** We thought that those were all the cases. With only its outgoing control connections dropped, a voter still got the newest map, in which it was dead.
Nobody passed it `PUBLISH`es, and 3 of 6 node-redis subscribers heard nothing. So being down in its own map counts too.

## Sending subscribers away

A lone node cannot tell whether the others have a majority. So what it does must be harmless when every node does it.
We closed the subscribers' connections, and tried three answers to their next subscription (`ac29660`).

Each library had 16 sharded channels, and 6 clients of one plain channel, on three nodes behind a firewall. Each cell has how many of those heard a message:
first 8 s into a cut of one node, and then 12 s after a 4 s cut of all three had ended. One run each.

| Answer | redis-py | node-redis | ioredis | valkey-glide |
|---|---|---|---|---|
| None: they stay, as before | 10+5, 16+6 | 10+5, 16+6 | 10+6, 16+6 | 10+0, 16+6 |
| `CLUSTERDOWN` | 16+5, **0+0** | 16+6, 16+6 | 16+6, **16+0** | 10+0, 16+6 |
| `MOVED` if sharded, else `CLUSTERDOWN` | 16+5, **7+0** | 16+6, **0+6** | 16+6, **16+0** | 16+0, 16+6 |
| Close the connection again | 16+5, 16+6 | 16+6, 16+6 | 16+6, 16+6 | 10+0, **16+4** |
| Close it, but `MOVED` for valkey-glide if sharded | 16+5, 16+6 | 16+6, 16+6 | 16+6, 16+6 | 16+0, 16+6 |

Libraries are written to outlast a dead node, and take an error as final.

**Wrong guesses.** We had rejected closing on paper, since a library would come back to the same node. It does, but it fetches the map as well.
And redis-py at first seemed never to follow. Our script's main thread had ended, and the library's background work with it.

valkey-glide follows `MOVED` for a plain `SUBSCRIBE` too, so it now gets that for all. These are of 9 plain subscribers, 8 s after one of three nodes failed:

| | The node is dead | It is cut off: before | Now |
|---|---|---|---|
| valkey-glide | 9 | 7 | 9 |
| redis-py | 7 | 7 | 7 |
| redis-py, with a new client at each error | 9 | 9 | 9 |

The last column had two runs, and the others one. After a 6 s cut of all three nodes, all 9 heard again in each row.

**Left.** redis-py's plain subscriber keeps its first node's connection pool for good, so neither a close nor an error moves it. It does raise `ConnectionError`. A cut of all nodes now costs every subscriber its connection.

**Tests.** Two earlier tests asked a node to keep its subscriber in one cut and to send `sunsubscribe` in another, which it cannot tell apart.
Their successors in `tests/routing/maps.rs` ask for the close in both. The scenario `a_node_that_gets_no_maps_sends_its_clients_away_whether_or_not_its_links_return` bounds the time.
