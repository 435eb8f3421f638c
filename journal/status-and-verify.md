# Status and verify run in the client

**Problem.** An operator needs `status` most when nodes are dead or the Raft group has no leader.
A status that the leader compiles would be missing just then. This was reasoned, not measured, and
only the chosen design was built.

| Option | For | Against |
|---|---|---|
| The leader compiles it from heartbeats | One request | No answer without a leader; as stale as the heartbeats |
| The asked node gathers from its peers | The operator needs to reach one node only | More code in every node; a cut-off node reports its own view as the cluster's |
| The client asks every node at once | Works while any node answers; nodes only describe themselves | The client must reach every node, as any Redis Cluster client must |

**Choice.** The client asks. A paused node costs one timeout, since the requests run in parallel.
The map is fetched again only when a node reports a newer version. The leader is asked one optional
thing: why partitions have no active, since only it hears the answers to an election.

**Healthy is cross-checked.** Just after a restart, the map still names the old run of a node as
active, and the new run has no actives, so none of them is "not in step". Each source alone says
that all is well. So a node's word counts only if its incarnation and its numbers of copies match
the map.

**Verify** follows the same shape. Comparing digests under load needs a common seqno, so the active
logs a mark and each copy digests its contents as of that mark. A copy that catches up by snapshot
can jump over a mark, and a move can remove a copy, so those partitions get a new mark, five times
at most. A copy that gives no digest fails the run; it is never counted as equal.
