# phpredis shuns a node that has restarted

Rank 3. Open.

A phpredis 5.3.7 client that tried a node while it was down does not dial it again. When slots return to that node, the client's next request for one of them loops on `MOVED` until its timeout,
and throws "Timed out attempting to find data in the correct node!". That request has not run. A new client works.

**Found by** an independent tester of the clients (a model). After a drain, a restart and `drain --undo`, 11 of 15 clients threw. With no restart, 0 of 12 did. The error can wait for a later rebalance.

**Cause.** It is in the library. When a connection has closed and cannot be opened again at once, `redis_check_eof` marks it as failed, and `redis_sock_server_open` never dials a failed one.
The request goes to another node instead, so the application sees nothing yet. Later, each `MOVED` to the restarted node ends at another node in the same way, which answers `MOVED` again.
A drain does not prevent it, because the client learns of moves one slot at a time, and so still tries the drained node. A client that was idle while the node was down is not affected.

**Options.**

- Settings. It throws all the same with persistent connections, `OPT_MAX_RETRIES` 0, `FAILOVER_ERROR`, or no login.
- `close()` before each request avoids it, but costs a new connection each time.
- A node's reply. The mark is set while the node is down, and the others' `MOVED` already names the right address. We found no reply that clears it. None was built.

**Cost.** A request fails after the client's timeout, 2 s with the manual's settings. In our test, the same client's next request works.

**Test.** `expect_shunning` in `tests/clients/driver.py` expects the exception, and then a request that works.
