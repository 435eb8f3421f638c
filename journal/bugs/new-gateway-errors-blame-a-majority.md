# A gateway's errors blamed a missing majority

Rank 3. Fixed. It was listed among the open issues.

**How it showed.** With only the gateway's own link cut, its `TRYAGAIN` and `AMBIGUOUS` said that the partition had no majority.

**Cause.** It used a node's words, though it cannot tell the two faults apart.

**Fix.** It says only what it knows: that it reaches no node that can serve the request, or has not learned what became of a write. The codes are the same.

**Test.** `with_no_cluster_it_refuses_and_goes_on`.

**Cost.** None.
