# A follower gave up if the nodes died before its first link

Rank 2. Fixed.

If all nodes were killed just after `backup --follow` had started, it exited 5 s later, and asked whether it needed TLS. `tail` shares that code.

**Found by** a tester, a model, as a lead, and then shown on real processes.

**Cause.** Any trouble in 5 s with no link yet counted as a wrong set-up, also when no node was running.

**Fix.** Those 5 s count only while every status has a node in service.

**Cost.** A wrong set-up is reported later if the nodes are loading.

**Left.** A command that gets no answer to its first requests still fails, since that is how a wrong address shows. The shipped unit starts it again.

**Test.** `a_follower_outlasts_nodes_that_die_before_its_first_link` in `tests/backup/outages.rs`.
