# `force-election` takes a forwarder for a running node

Rank 3. Fixed.

If a TCP proxy still accepted connections at a dead node's address, `force-election` said that the node was running.

**Found by** the tester (a model) who tried to break [the rule that any answer counts](new-force-beside-untrusted-nodes.md), which caused it.

**Cause.** A connection that is accepted and closed counts as an answer, as it must for a node whose port is full.

**Fix.** It still refuses, since nothing can tell the two apart. It now says what it saw, and that a proxy must be stopped too.

**Test.** `a_forwarder_with_no_node_behind_it_is_not_called_a_running_node` in `tests/identity/forcing.rs`.
