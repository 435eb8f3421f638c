# A replica's restart hides keyspace events

Rank 1. Fixed before any release had it.

**Found by** a tester (a model), in [the fix of Y40](y40-events-change-order-at-a-gateway.md). A replica stopped while the active ran scripts of 10 ms. The events of 8 to 24 confirmed writes never came, and nobody was disconnected.

**Cause.** When a staged change fails to commit, the events of its tenure's later changes are dropped. A tenure was told by its stamp, which follows the newest map. So a change that was evaluated across the same node's new election got the new stamp, and took the new tenure's events with it.

**The same mistake elsewhere.** The events of an evaluation that was dropped stuck to the next change that was staged. That looked like a failed commit too.

**Fix.** The table counts its own tenures, in order with its work. Events are staged only with the change that they belong to.

**Cost.** A change is hashed once more while somebody listens for events.

**Tests.** `a_change_that_did_not_commit_voids_the_events_of_its_own_tenure_alone`, and the dropped evaluation in the test before it, in `seats/src/pubsub/key_events.rs`.
