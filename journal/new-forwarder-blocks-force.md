# `force-election` takes a forwarder for a running node

Rank 3. Open.

If a TCP proxy still accepts connections at a dead node's address, `force-election` refuses, and says that the node is running. Stop the proxy.

**Found by** the tester (a model) who tried to break [the rule that any answer counts](new-force-beside-untrusted-nodes.md), which caused it.

**Cause.** A connection that is accepted and closed counts as an answer, as it must for a node whose port is full. Refusing is right, but the message should say what was seen.

**Test.** `a_forwarder_with_no_node_behind_it_is_not_called_a_running_node` in `tests/identity/forcing.rs`, expected to fail.
