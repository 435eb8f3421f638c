# K25, in Y90: a healthy node loses all its actives

Rank 2. Open. One fix was tried, and taken out.

**Found by** a tester (a model), once. Three equal nodes with 128 MiB each were filled flat out. One was called slow for its late checkpoints, and had no active for 9 s. With 4 GiB, none was. The same verdict caused the `TRYAGAIN` and the lost connections of on-sales that ran flat out.

**Cause.** In an overload, the waits for checkpoints go round the nodes, and one of 750 ms that lasts half a second is a verdict. Any verdict takes all of a node's actives for at least 7 s, whatever room the others have. Each of two peers then gets half as much again.

**Tried.** "Move actives towards idle time, and let a verdict wait for room" called a node slow only if its peers had room for its load, or it was stuck. That [broke the promise of 1.5 s](new-starved-node-keeps-its-actives.md).

**To try.** Let only checkpoints that are late but moving wait for room. Nodes would have to report their checkpoints' progress: today hung ones show as the same wait.

**Test.** Expected to fail: `a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry`. One late second leaves a peer with more load than it can carry.
