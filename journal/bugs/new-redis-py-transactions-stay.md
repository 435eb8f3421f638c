# redis-py's transactions stayed with a frozen node for 8 s

Rank 2. Fixed.

A redis-py client that sent only transactions took 8 s to leave a frozen node, and 22 s to leave one without power, where 5 s are promised.

**Found by** an independent tester (a model), with the manual's settings.

**Cause.** Its transactions fetch the slot map only at every fifth error, and the manual set no timeout for connecting. In the project's test, plain commands fetched the map for them.

**Fix.** The manual's settings gain `reinitialize_steps=1` and `socket_connect_timeout=1.5`. A frozen node can tell its clients nothing, so there is no fix on that side.

**Test.** `tests/clients/driver.py` runs one worker that sends only transactions to the failing node: 8.1 s before, and 1.6 s now. A first try with four workers
passed without the fix, since they reached five errors between them.
