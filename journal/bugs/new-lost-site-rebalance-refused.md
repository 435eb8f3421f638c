# A step of "Losing a site" failed if the survivors had the Raft leader

Rank 3. Fixed.

The step's `rebalance` said that a lost node was not up.

**Found by** an independent tester of takeovers, a model.

**Cause.** With a leader nobody is given up, and a rebalance rightly refuses while a member is down. The step did not say so.

**Fix.** It now says to name the lost nodes with `--remove`. It has no test, since only the manual changed. We followed it on real nodes.
