# A backup was "complete" beside a cluster whose writes it did not have

Rank 1. Fixed.

After the cluster was founded anew, put back to old folders or replaced by another, the backup was called complete to the present, and held none of the new writes.

An independent tester of the backup commands, a model, found it. Some of 60 single runs exited with 0, and a follower beside another cluster kept `--check` recent.

**Cause.** A goal was each partition's epoch and seqno, and was reached once the position was at least that. A new cluster starts both
from 1, so an old position had reached every goal without reading a byte. A single run raced the stream's refusal, and sometimes won.

**Fix.** A goal names the active's branch by its epoch and its random tag, which a node's status now shows. It is reached only if that branch is
in the history that the consumer was given.

| Option | Why not |
|---|---|
| Compare the cluster's id | A cluster that is founded anew from the same configs keeps it. |
| Compare a founding id | Old copies of the data folders keep that too. |
| Refuse a goal that is below the position | A restored cluster can have the same epochs and as many records. |
| Wait until every stream is open | It does not show that the process which answered the survey is the one that streams. |
| **The branch's tag** | Chosen. It is what replicas already compare, and it covers all of these. |

**Cost.** `backup` needs nodes of this version, since older ones show no tag. `Position::has_reached` could not be made right, and
`Consumer::progress` replaces it.

**Tests.** `histories::a_run_that_reaches_no_link_of_a_cluster_that_was_founded_anew_is_not_complete` in `tests/backup`, and the three
`observers_stop_beside` tests there.
