# K26, in Y90: one restart leaves a backlog

Rank 2. Open. No fix was tried.

**Found by** a tester (a model), once. Three nodes of one core held four times their `memory_limit`, and carried 62,000 writes/s. One was down for 10 s. From 20 to 35 s after its return, the cluster took 0.68 of that rate. At 55,000 and at 70,000 the restart made no difference.

**Cause.** It is not traced. The nodes were computing, and refusals had taken their ports from 0.28 to 0.63 cores. That fits [X85](x85-backlog-outlasts-restarts.md): a late request costs more than a timely one, so a load near the limit has two stable states.

**To try.** Profile it. Make a refusal cheaper, and count the port's work in a node's load.

**Test.** None. It shows only in a narrow band below a machine's own limit, and rests on what requests cost in CPU time. The simulators do not model that, and a model that we gave two states would only show what we had put in.
