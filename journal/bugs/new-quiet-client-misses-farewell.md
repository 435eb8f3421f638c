# A quiet client meets a removed node's closed port

Rank 3. No fix exists.

A client that sends a removed node nothing for 10 s gets a connection error at its next request there, and then recovers as after a kill.

**Found by** the tester (a model) who tried to break [the removed node's wait](new-removed-node-leaves-clients.md), with redis-rs.

**Why no fix exists.** The protocol lets a node tell a client of a move only in reply to a request. A client may be quiet for any time, and a removed machine must be
switched off at some time. The request is not applied, and most libraries repeat it by themselves.

**Test.** `a_client_that_is_quiet_while_its_node_is_removed_gets_no_error`, in `tests/routing/redirections.rs`, is expected to fail. Its client is quiet until the node has exited, so it times nothing.
