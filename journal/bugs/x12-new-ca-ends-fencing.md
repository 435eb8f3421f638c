# A lost site was never fenced once the survivors had a new CA

Rank 1, fixed. Found by a tester (a model): the returned site sold 12 of 16 seats again, with nothing cut.

**Cause.** The news travels inside mutual TLS, and neither side trusted the other's CA.

**Fix.** `certs new-ca` has the old CA sign the new one, and `node.pem` carries that under a PEM label that other programs skip.
If the handshake at an abandoned address fails, the caller dials again with that chain, introduces itself, and throws the answer away.
The old node checks the chain as ever, so no stranger can fence it. No port of a survivor trusts the old CA.

Keeping each node's retired key would need no signature. It was not built: nodes that are added later would have none.

**Cost.** Whoever has the old CA's key and an abandoned address learns the lineage and the members' addresses.
A CA that was replaced without its key, or by 0.6.0, has signed nothing, so its machines are [out of reach](../old-machines.md#a-ca-that-was-replaced-without-its-key).

**Test.** `old_hosts_are_fenced_after_the_ca_has_been_replaced_twice`.
