# Predis stayed with a node that was cut off

Rank 2. Fixed.

With several nodes in its list, each new Predis client asked the same cut-off node for a given key, and got `CLUSTERDOWN`.

**Found by** the tester (a model) who tried to break [the fix for such nodes](k36-cut-off-node-keeps-clients.md), in 5 runs of 5.

**Cause.** Predis starts with no map, and guesses a node from the slot and the order of its list. It gives no name, so it gets no `MOVED`.

**Fix.** The manual's settings now shuffle the list. A `MOVED` for nameless clients would also do, but every program that handles errors itself would then be sent to dead nodes whenever a majority is down.

**Test.** None in the project, whose flows start from one node. The tester's script was run with the shuffle.
