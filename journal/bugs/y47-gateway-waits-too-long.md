# Y47: a gateway's pipeline waits 40 s, and its `RANDOMKEY` 20 s

Rank 2, fixed but for keys in memory. Two testers, both models, found it.

**How it showed.** In an outage, 10,000 pipelined `SET`s were refused in four waves of 10 s. `RANDOMKEY` in an empty database 0 took 20 s beside a million keys of database 1.

**Cause.** The router counted from when it got a request, and not from its arrival at the port. A scan read every database's keys in its partition, to keep those of one.

**Fix.** The router uses the arrival. On disk a database's keys lie side by side, so a scan skips the others'.

**Tests.** `a_requests_time_counts_from_its_arrival_at_the_port` and `a_scan_of_one_database_skips_the_others_keys_on_disk`.

**Cost.** None.

**What is left.** Keys in memory have no such order. A scan still takes a step for each few hundred of another database's there. The tester's case now takes 1.6 s at the gateway, and 2.0 s at a node, on a crowded machine. Trusting the database's count of keys would end an empty one's scan at once, but a wrong count would then hide keys. `a_scan_of_one_database_skips_the_others_keys_in_memory` is expected to fail.
