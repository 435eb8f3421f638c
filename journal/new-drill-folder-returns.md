# A data folder from a restore drill is taken for the node's own

Rank 2. Open.

If a node of the live cluster is given its data folder from a copy of the cluster that has run, it is not refused. It never catches up, and
after the next restarts it can lead with the copy's map and stop the whole cluster, until its folder is emptied.

**Found by** an independent tester of the operator's tools, a model. No acknowledged write was lost in its runs, though nothing rules that out.

**Cause.** Only the configs tell a copy from its original. The folders have the same cluster and founding ids, and their logs go on with the
same terms, indexes and epochs, but other contents.

**What we weighed.** Each node could derive a new founding id when it finds that the whole cluster has moved. But a disk from before a
real move, which must be allowed back, would derive another id once a founder had moved again. The sound way is a line of ids: the moved cluster
commits a new one, and takes a folder only if its id is an ancestor, and its log ends no later than the fork. That was not built.

**Test**, expected to fail: `a_data_folder_from_a_drill_is_refused_by_the_live_cluster` in `tests/identity/copies.rs`.
