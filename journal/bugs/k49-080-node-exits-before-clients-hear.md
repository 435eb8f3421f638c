# K49: a stopping node exits before its clients have heard

Rank 2, fixed for libraries in use. The promise check found it, and a tester, a model, showed it with stock node-redis.

**How it showed.** In a rolling restart, 13 of 883 writes failed, from clients that each wrote about once a second.

**Cause.** A library learns of a move only from a `MOVED`, and the node exited 500 ms after its handover.

**Fix.** The node goes on until each library that it has served in the last 5 s has been redirected or has left, and for 500 ms more. [The options](../stopping.md)

**Test.** `a_node_waits_for_a_library_that_it_has_served_until_that_is_redirected`.

**Cost.** A stop takes up to 6 s longer.

**What is left.** A client that has been quiet for longer, or names no library, finds its connection closed, as at any server that has stopped. Most libraries reconnect. `a_client_that_is_quiet_while_its_node_is_removed_gets_no_error` is still expected to fail.
