# An import through a balancer, or from a replica, is wrong

Rank 1. Fixed.

Through a balancer `import` missed a quarter of the keys. From a replica that lagged it copied old values. It warned of neither.

**Found by** an independent tester of the tools' surroundings (a model).

**Cause.** Eight connections shared one `SCAN` cursor, which means nothing to another process. A replica was accepted while it called its link up, which it does
for a minute after the link has stalled.

**Fix.** Every connection must show the `run_id` of the server that was surveyed, and that server must be a primary, before and after. As a second
line, the distinct keys that a scan listed must lie between the server's own counts after and before it. At the end the cluster must hold at least
the copied keys that never expire.

**Cost.** A replica can no longer be the source, even one that is in step: nothing on it proves that. Counting distinct keys takes 10 to 30 bytes of the
command's memory for each. A source under `CLIENT PAUSE` counts overdue keys that it does not list, so it is refused unless its `INFO` [says that it is paused](new-import-from-a-paused-source.md).

**Test.** `a_valkey_replica_and_a_balancer_before_two_servers_are_refused` in `tests/import/doubts.rs`, which fails with the program of `9a762b6`.
