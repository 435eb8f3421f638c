# Y48: `CLUSTERSCAN` never ends at a gateway

Rank 2, fixed. A tester, a model, found it.

**How it showed.** With `--cluster-address`, it gave the same 70 of 20,000 keys for ever.

**Cause.** A cursor names the process whose order it follows. The gateway put in its own name, so the node began again each time.

**Fix.** At a gateway the cursor carries the node's whole cursor, as that of `SCAN` does.

**Test.** `clusterscan_gives_every_key_and_ends`.

**Cost.** None.
