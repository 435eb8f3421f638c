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

**Beyond 64 elections.** A partition remembers 64 branches. If all of them are later than the observer's position, nothing shows whether that position was in this history.
If all disks had gone back with no `recover`, the observer then got a whole snapshot and no error. A backup that had been refused would start to succeed, and a drop would
delete the only copy of the lost sales. Now every such observer is told of a divergence, as it [already was after a forced election](x03-no-branch-in-common.md).

That has a cost: a sound backup or `tail` that has been off for 64 elections of one partition is refused too, and must start afresh. An active of 0.6.0 still lets it in.

| Option, not built | Why not |
|---|---|
| Remember all branches | Each open and checkpoint would grow without bound. |
| Warn, and go on | A scheduled run's exit code would still say that all is well. |

**Tests.** The three `histories::observers_stop_beside` tests in `tests/backup`, and `an_observer_hears_that_all_disks_went_back_however_long_ago` in `crates/replication/tests/scenarios/rollback.rs`.
