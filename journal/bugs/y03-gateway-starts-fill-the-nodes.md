# Y3: about 75 starts of a gateway fill an empty cluster

Rank 2, fixed. A tester, a model, found it.

**How it showed.** Gateways of four threads started in turn, and wrote to all 4,096 partitions. After 74 starts, nodes of 256 MiB answered `OOM` with no data.

**Cause.** Each start left 1.8 MiB of sessions, and runs copied them. Only two later fences in that partition, ten minutes apart, cleared one away.

**Fix.** Every copy forgets a session that has been unused for 90 s. A node's sessions may take a quarter of its memory limit, and last ever less long from half of that on. A gateway renews its sessions, so that it never writes in one that may be gone. See [the design](../session-memory.md).

**Tests.** `all_of_a_nodes_sessions_stay_within_its_bound`, `what_a_dead_gateway_has_left_goes_with_no_further_write`, and `a_write_in_doubt_is_recovered_however_long_its_session_has_logged_nothing`. The tester's 100 starts now get no error, with at most 57 MiB in the tables.

**Cost.** A gateway thread's first write to a partition waits for a fence if the last one is 70 s old. So a quiet gateway's writes take two commits. A gateway of 0.8.0 renews nothing: if a node dies under its write to a partition that it has left alone for 90 s, that gets `AMBIGUOUS`.
