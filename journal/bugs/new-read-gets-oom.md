# A read got `OOM`

Rank 3. Fixed.

**Found by** the data simulator, as seed 8003800 of `1c25f71d`. Seed 6003815 of earlier code had the same message. It was not shown on real processes.

**Cause.** A read still waited when a refusal ahead of it ended its chain. A write of the next chain then got `OOM`. The node keeps only a connection's latest refusal, and gave that to the read. Libraries do not retry it.

**Fix.** Such a read gets `TRYAGAIN`.

**Test.** `a_read_of_an_older_chain_does_not_get_a_full_nodes_refusal`.

**Cost.** None.
