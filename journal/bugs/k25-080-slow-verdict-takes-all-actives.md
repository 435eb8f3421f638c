# K25, in Y90: a healthy node loses all its actives

Rank 2. Open. No fix was tried.

**Found by** a tester (a model), once. Three equal nodes with 128 MiB each were filled flat out. One was called slow for its late checkpoints, and had no active for 9 s. With 4 GiB, none was.

**Cause.** In an overload, the waits for checkpoints go round the nodes, and one of 750 ms that lasts half a second is a verdict. Any verdict takes all of a node's actives for at least 7 s, whatever room the others have. Each of two peers then gets half as much again.

**To try.** Lower the node's weight for this cause, and move no more than the others have room for. That needs nodes to report their idle time. [Uneven servers](../uneven-servers.md) has the same fault after a lost zone.

**Test.** Expected to fail: `a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry`. One late second leaves a peer with 1.52 times the mean load, where it can carry 1.2.
