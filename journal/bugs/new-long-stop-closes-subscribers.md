# A clean stop that waits for its clients closes the other nodes' subscribers

Rank 3, fixed before any release. It came with the stop that drops no reply, and showed as a rare failure of `a_clean_stop_of_another_node_delivers_its_messages_and_closes_nobody`.

**Cause.** The other nodes waited 5 s from the map's news of the stop for the node's last note. A stop can now take longer than that.

**Fix.** A node that the map shows as stopped calls each peer once a second until its last note. The peers count their 5 s from its last call.

**Test.** `a_stop_that_waits_long_for_its_clients_closes_nobody`.

**Cost.** None. Nodes of 0.8.0 take the empty calls, and keep their own wait.
