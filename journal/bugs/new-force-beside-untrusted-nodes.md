# `force-election` took a node with an untrusted certificate for one that was off

Rank 1. Fixed.

Halfway through replacing the CA, the command gave up two nodes that were serving. All 64 held seats were granted again.

**Found by** a tester of [the first fix](k43-force-beside-running-nodes.md), a model.

**Cause.** The look counted a refusal as an answer, but any error of the connection as silence. A failed TLS handshake is such an error.

**Fix.** A node is off only if nothing takes the connection, or nothing is said in time (`Admin::knock`).

**Cost.** Anything else at a lost node's client address, such as a proxy that accepts and hangs up, must be stopped first.

**Test.** `a_node_that_answers_in_a_way_that_is_not_understood_does_not_pass_for_dead` in `tests/identity/forcing.rs`, with a stand-in that sends a TLS alert.
