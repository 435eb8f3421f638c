# Y37: after a stall, closed clients take jobs that were pushed later

Rank 1, fixed. A tester, a model, found it.

**How it showed.** A gateway stalled for half a second while 3,000 blocked clients closed, and about 2,300 later jobs were lost. A stalled node lost 2 or 3 of 80.

**Cause.** A port takes 256 events at a time, so the nodes' wakes passed the closes. And an attempt that a gateway had sent could be evaluated after its client had closed and somebody had pushed.

**Fix.** Each attempt asks its client's socket whether it has closed: at a node as it is evaluated, and at a gateway as it is sent. A gateway's attempt may take only after the node has said that there is something, and until then only looks. [The options](../blocking-reads-at-a-gateway.md)

**Tests.** `clients_that_close_while_their_gateway_stalls_take_nothing` and `a_client_that_closes_while_its_attempt_is_on_its_way_takes_nothing`.

**Cost.** One system call for each attempt. Through a gateway, a blocking read that finds an element at once takes two round trips to the node.

**What is left.** A client that closes after it was woken for an element can take that one, as on Valkey.
