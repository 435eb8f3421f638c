# Y88: an overloaded node refuses nearly everything while its tables idle

Rank 2. Open. No fix has been built.

**Found by** a tester (a model). With a million `SET`s in flight, which were resent when refused, one node refused 700,000 a second and took almost none. Its tables were under 8% busy, so it was given more actives.

**Cause.** Once the node has refused one of a connection's requests for its wait, the port refuses all that have waited a second. A refusal costs the port nearly what a plain write does. If the backlog is longer than a second of refusals, every request is late, for good. The load that a node reports leaves out its port.

| Option | Doubt (on paper) |
|---|---|
| Admit late requests while the thread has room at the node | A narrow window always has room. A crowd of slow scripts would never be refused, and never recover. |
| Admit a few for each connection, and refuse the rest | A refusal covers the requests behind it, and the port still spends most of its time on them. |
| Refuse only with CPU time that would otherwise be idle | It keeps the rate, and gives up the 2 s where cores are short. The port must learn that from the workers. |

Each trades the rate against the time of an answer, so they must be timed against each other on a quiet machine, together with the balancer.

**Test.** The expected failure `a_node_whose_tables_are_idle_takes_some_of_a_late_backlog`, in `seats/tests/port/flow_control.rs`.
