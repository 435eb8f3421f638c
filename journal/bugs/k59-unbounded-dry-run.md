# One dry run took 3 GiB on the leader

Rank 2. Fixed.

A client with only the applications' password asked for a dry run of adding 12,000 nodes, and the leader passed its memory bound.

**Found by** an independent tester of the clients, a model.

**Cause.** A plan's memory grows with the square of the nodes, and nothing bounded those, or how many plans ran at once.

**Fix.** A rebalance adds at most 256 nodes, and removes as many. The leader makes one plan at a time, even for askers that have given up. An admin
request has at most 4 MiB.

**Cost.** Larger changes take several commands.

**Test.** `a_dry_run_past_its_limit_is_refused` in `tests/identity/late_commands.rs`.
