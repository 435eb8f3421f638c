# A client that sold one show stayed with a dead node

Rank 2. Fixed.

With all its keys on the node that failed, node-redis was out for 5.2 s after a kill and 8.5 s after a freeze, and blocking redis-rs for good after a kill.

**Found by** an independent tester (a model), with the manual's settings.

**Cause.** Those libraries recovered only through a reminder from a surviving node, and such a client asks none. The project's test spread its keys over all nodes.

**Fix.** The [settings that replace the reminders](k34-reminder-reorders-writes.md) need no other node.

**Test.** `tests/clients/driver.py` also runs both libraries with every key on the failing node: 0.3 s after a kill, and 3.4 s after a freeze.
We did not run those flows with the old settings; the figures above are the tester's.
