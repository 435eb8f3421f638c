# Y8: a gateway passes its own bound by `PUBLISH`, `KEYS` or `DBSIZE`

Rank 2, fixed. A tester, a model, found them. Simultaneous loads of functions were a fourth way in that report.

**How it showed.** Against a bound of 1,280 MiB, a publisher beside a narrow line took a gateway to 1,747, 400 `KEYS *` to 2,210, and 1,500 `DBSIZE` to 2,383.

**Cause.** A gateway never said that its messages were behind, so no publisher waited. What a listing had found was charged to nobody. A count asked all 4,096 partitions at once, whether or not its thread had room. A node's port had the last two faults too.

**Fix.**

- Publishers wait once a link has 1 MiB of unsent messages, as they do at a node. Past 64 MiB messages are lost, and subscribers are told (rule E1).
- Whatever a connection is gathering counts as its memory. So when the budget is overdrawn, the largest is closed.
- Counts, listings and flushes go in rounds of half their thread's remaining room, and at least four partitions. A lone `DBSIZE` still takes one round.

**Tests.** `a_publisher_waits_while_the_node_that_carries_its_messages_takes_none`, `the_keys_that_a_listing_has_found_count_as_its_clients_memory`, and `a_crowd_that_counts_the_keys_asks_the_partitions_in_rounds`.

**Cost.** Of a crowd of large `KEYS`, most lose their connections. A `DBSIZE` in a crowd has a time limit for each round, as `KEYS` has, so it can take longer than one request.
