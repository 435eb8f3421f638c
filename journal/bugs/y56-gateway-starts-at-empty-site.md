# A gateway sold every seat again from an empty cluster

Rank 1. Fixed.

An empty cluster was deployed at the lost site's addresses. A gateway that restarted before `standby follow` took it, since it was listed first.

**Found by** an independent tester, a model.

**Cause.** Of unrelated clusters, it took the first.

**Fix.** It refuses to start. One that started while only the empty cluster answered holds its requests once it sees a site that has had a peer. A source now records its standby for that.

**Test.** [The simulator](../which-site-sells.md) failed in 600 of 20,000 seeds. `a_gateway_does_not_choose_between_unrelated_clusters` runs real nodes.

**Cost.** A gateway that lists both sites cannot start between the deployment and `standby follow`. If only the empty cluster answers, nothing can tell it from a new store, and the gateway sells there until it sees the other.
