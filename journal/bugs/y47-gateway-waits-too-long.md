# Y47: a gateway's pipeline waits 40 s, and its `RANDOMKEY` 20 s

Rank 2. Fixed. Two testers, both models, found it.

**How it showed.** In an outage, 10,000 pipelined `SET`s were refused in four waves of 10 s. `RANDOMKEY` in an empty database 0 took 20 s beside a million keys of database 1.

**Cause.** The router counted from when it got a request, and not from its arrival at the port. A scan read every database's keys in its partition, to keep those of one.

**Fix.** The router uses the arrival. On disk a database's keys lie side by side, so a scan skips the others'.

**Tests.** `a_requests_time_counts_from_its_arrival_at_the_port` and `a_scan_of_one_database_skips_the_others_keys_on_disk`.

**Cost.** None.

**Keys in memory** have no such order, so a scan took a step for each page of another database's. Where databases share a table, a step now goes through up to 128 pages, until it has about a page's worth of its own keys. Trusting the database's count of keys would end an empty one's scan at once, but a wrong count would then hide keys. Here the count only decides the size of a step. The test is `a_scan_of_one_database_skips_the_others_keys_in_memory`.
