# Y41: a partial cut hides events, and disconnects nobody

Rank 1, fixed. A tester, a model, found it.

**How it showed.** An active lost only its links to its two replicas. The events of confirmed writes stayed missing for the whole cut, 19 s, and no subscriber was closed.

**Cause.** Only the node that evaluated a change has its events, and tells of them once it has applied it. The deposed active never learned that its last changes had committed. A copy that has failed, or waits for its disk, is in the same place.

**Fix.** Events that have waited about 4 s count as lost (rule E1). A thread of its own times that, since the table may be stuck. If their change is applied after all, they are not told, and subscribers are closed again.

**Test.** `an_active_that_cannot_learn_of_its_last_commits_closes_the_subscribers_to_events`.

**Cost.** A partition that commits nothing for 4 s closes its node's subscribers to events, and so a gateway's subscribers, though nothing may be lost. So does a change that a failover dropped, if no write follows it. While somebody listens to events, each write takes two more short locks.
