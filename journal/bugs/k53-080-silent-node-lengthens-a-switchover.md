# K53: a silent node made a switchover's pause last 13 s

Rank 2. Fixed, but for the failover itself.

**Found by** a tester of 0.8.0, a model.

**Cause.** A step waited 10 s for the node, though its cluster had gone on after about 1 s.

**Fix.** After each 500 ms of silence, a `standby` command asks the other nodes, and gives up on one that the map calls dead. Each step can already be sent again. Shorter timeouts would also have cut off slow nodes that are alive.

**Test.** `a_step_waits_no_longer_for_a_silent_node_than_its_cluster_does`. A script froze one node at some point of the pause, on a crowded machine: four of seven pauses took over 12 s before, and the longest of eleven took 5.4 s after. The rest is the failover, and surveys that wait 1 s each for that node.

**Cost.** A status survey for each half second that a node takes to answer.
