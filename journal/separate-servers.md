# Separate servers

One machine left three questions open. Each was written down before any machines were borrowed.

| Question | Why one machine cannot answer it | The smallest cluster that can |
|---|---|---|
| Do power cuts lose an acknowledged write, keep a node from starting or leave copies unequal, while folds, checkpoints, merges and refills are at work? | `FakeDisk` and the shim of `chaos` are our own models of what a cut drops. No real file system has dropped anything under sorted runs. | Five 4-core servers, so that two can fail beside a majority, and one load machine |
| Is the p99 half of 0.5.0's, on 8 servers at 1,400,000 writes/s, and on 32 small ones at 700,000 through a kill? | The nodes alone need 64 cores, and a disk each. | Eight 8-core servers, and then 32 2-core ones, with their load machines |
| With sites 12, 55 and 65 ms apart, is a write's median wait inside the cluster under 30 ms? Does losing the actives' site, while the far one is behind, cost no acknowledged write and under 10 s? | [The median of 31 ms](three-regions.md#results) includes Python relays, which also hide the delay from TCP. | Nine 2-core servers and one load machine |
| Those nine had a median of 44 ms, with busy cores. Is it under 30 ms with cores to spare? | The same | Three 8-core servers and one load machine |
