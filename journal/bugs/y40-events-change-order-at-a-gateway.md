# Y40: a drain or a pause swaps a key's events at a gateway

Rank 1, fixed. A tester, a model, found it.

**How it showed.** While a node was drained, a gateway's subscriber heard the new active's events before the old one's, and stayed connected. A sold seat showed as free.

**Cause.** A node tells of a change up to 100 ms after its reply, and the gateway merged the nodes' mail in the order of its arrival.

**Fix.** An event carries the epoch in which its change was staged. The gateway holds the events of a new epoch until every node has flushed what it had staged, and then sorts them (rule E2). [A first fix](../one-way-for-messages.md#events) was not enough.

**Tests.** `a_new_actives_event_waits_for_those_of_the_old` holds back the old active's link. `moves_swap_no_events_and_close_no_subscriber` drains a node under writes.

**Cost.** At a gateway, a partition's first events, and those after each election, come about 100 ms later. They wait for a frozen node until its link ends, which closes the subscribers anyway. Each event takes about 25 more bytes on the link, and the gateways' protocol 5 has one more frame. A gateway of 0.8.0 reads the stamp, and closes its subscribers at a late event.
