# Y88: an overloaded node refuses nearly everything while its tables idle

Rank 2. Fixed.

**Found by** a tester (a model). With a million `SET`s in flight, which were resent when refused, one node refused 700,000 a second and took almost none. Its tables were under 8% busy, so it was given more actives.

**Cause.** Once the node had refused one of a connection's requests for its wait, the port refused all that had waited a second, until it had caught up. A refusal costs the port nearly what a plain write does. If the backlog was longer than a second of refusals, every request was late, for good.

**Fix.** Backlogs wait in the port while the shards have enough to do, and only then does the port refuse what is overdue. Otherwise it passes a request on however long that has waited for its turn, and the wait counts for at most 250 ms. [The design, and what lost](../overload.md).

**Cost.** A node that has too little CPU to refuse its whole backlog in time now answers it late, and keeps its rate. On one core that takes over 100,000 pipelined requests at once. No format changes.

**Tests,** in `seats/tests/port/flow_control.rs`: `a_node_whose_tables_are_idle_takes_a_late_backlog`, and `a_busy_node_gets_a_backlog_slowly_with_time_to_run_it_and_the_overdue_rest_is_refused`.
