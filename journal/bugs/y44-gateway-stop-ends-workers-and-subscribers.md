# Y44: a gateway's stop ends RQ's workers, and closes every subscriber

Rank 2, fixed. A tester, a model, found both.

**How it showed.** After SIGTERM to a gateway, all RQ workers that waited there exited, though SIGKILL harmed none. And if anybody had published there in the last 20 s, every subscriber of every node and gateway was disconnected.

**Cause.** A waiter was answered `TRYAGAIN`, which RQ does not catch. A node could not tell a gateway's stop from its death, after which messages may be lost (rule E1).

**Fix.** A waiter that has taken nothing gets no reply, and its connection closes. A gateway that has answered everything waits until a node has read its last message, and then says goodbye on each link.

**Tests.** `a_stop_closes_a_blocked_client_with_no_error` and `a_stop_closes_no_subscriber_elsewhere`.

**Cost.** One frame in the gateways' protocol 5. A stop waits up to 3 s for a node that hangs.
