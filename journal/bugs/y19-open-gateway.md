# Y19: a gateway serves the network with no password or TLS

Rank 1. Fixed.

**Found by** a tester (a model). With `--listen 0.0.0.0`, a gateway of a cluster on loopback took `FLUSHALL` from anywhere. A node refuses such a config.

**Cause.** The nodes' check is part of loading their config file, and a gateway has none.

**Fix.** Off loopback, a gateway does not start without TLS or `--plaintext-clients`, which `init` writes if it was given the same flag. It learns its passwords from the nodes, so it waits until they have one, and keeps the old ones if they all lose theirs.

**Cost.** Such a gateway with no TLS needs the new flag.

**Test.** `a_gateway_that_other_machines_can_reach_needs_tls_and_a_password`, in `tests/access/leaks.rs`.
