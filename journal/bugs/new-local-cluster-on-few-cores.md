# A local cluster does not start with under half a core for each node

Rank 3, fixed. A developer, a model, found it by running a test of five nodes on two cores.

**Cause.** Each node's share of the cores was rounded to 0, and so was its `client_threads`, which the config refuses.

**Fix.** The share is at least one core.

**Test.** Any test of five nodes, under `taskset` with two cores. No test shows it on a larger machine.
