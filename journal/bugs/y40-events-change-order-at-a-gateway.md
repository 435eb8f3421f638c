# Y40: a drain or a pause swaps a key's events at a gateway

Rank 1, fixed. A tester, a model, found it.

**How it showed.** While a node was drained, a gateway's subscriber heard the new active's events before the old one's, and stayed connected. A sold seat showed as free.

**Cause.** A node tells of a change up to 100 ms after its reply, and the gateway merged the nodes' mail in the order of its arrival.

**Fix.** An event carries its slot and the epoch in which its change was staged. One that arrives behind a later epoch of its slot closes those who would hear it (rule E2). [The choice](../one-way-for-messages.md#events).

**Test.** `an_event_of_the_old_active_does_not_follow_one_of_the_new` holds back the old active's link.

**Cost.** A move can close a gateway's subscribers to a busy slot's events. Each event takes about 25 more bytes on the link. Gateways of 0.8.0 read the stamp too, so no format has changed.
