# Pipelined writes to keys on disk pinned blocks without a bound

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** With no fault, four connections pipelined `PEXPIRE` for 1,500 values of 1 MB in 4,096 partitions. The node took up to 1,626 MiB against a bound of 595, and answered `OOM` from then on.

**Cause.** A request whose block passed the shared budget was marked for refusal, but kept the block until its next turn. A write gets no turn while the node is at its ceiling, and those blocks kept it there. [The cache kept them](new-snapshot-keeps-deleted-rows-in-memory.md) afterwards too.

**Fix.** A job lets go of its blocks as soon as it has passed a budget.

**Cost.** None. Such a request was refused before too.

**Test.** `a_request_that_will_be_refused_keeps_no_block`.
