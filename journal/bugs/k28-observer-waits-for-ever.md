# `tail` and a follower waited for ever beside a cluster that had lost its data

Rank 2. Fixed.

After all nodes went back to old folders, or were founded anew, a running `tail` or follower only warned that it was waiting for an active.

An independent tester of the backup commands, a model, found it.

**Cause.** Three memories only go forward: the asker's newest map, the replicator's promised epochs, and its peers' incarnations. The new cluster was
behind in all three, so no stream opened, and only an open compares histories.

**Fix.** After 5 s without all its streams, an observer asks the nodes as if it had never met them. If their map cannot have come from
the one that it knows, it starts a new replicator from its position, as a restart would. An older map proves nothing by itself, since
the nodes in reach may be out of date. The error needs one of three proofs:

- Another cluster answers.
- An active of the position's epoch, or a later one, refuses the stream.
- An active of an earlier epoch is followed by most of its copies. That cannot be, once a later epoch has committed.

Always starting again after 5 s would be simpler, but would abandon every large snapshot while one partition lacks an active.

**What is left.** A partition remembers 64 branches. If all of them are later than the observer's position, nothing shows whether that position was in this history.
After a forced election the observer is [told of a loss anyway](x03-no-branch-in-common.md). If all disks went back with no `recover`, it gets a whole snapshot, so the contents
are right, but there is no error. To refuse it would also stop every sound backup that has been off for 64 elections, and to remember all branches would make each open grow without bound.
`an_observer_hears_that_all_disks_went_back_however_long_ago` is expected to fail.

**Tests.** The three `histories::observers_stop_beside` tests in `tests/backup`.
