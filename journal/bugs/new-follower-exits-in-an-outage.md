# A follower that started in an outage took the cluster for a copy

Rank 3. Fixed.

If only a node that had been added since the last run answered, `backup --follow` exited after 60 s with "may be a copy", though nothing had moved. No release did this.

**Found by** the tester (a model) who tried to break [the wait for silent nodes](new-drill-passes-the-backups-wait.md), which caused it, in 2 runs of 2.

**Cause.** The wait for a map shared the limit of the wait after a move has been seen.

**Fix.** A follower's 60 s count only from when it has seen a move. A single run still gives up, as it does in any outage.

**Test.** `a_follower_outlasts_an_outage_in_which_only_a_new_node_answers`, in `tests/backup/histories.rs`, fails without the fix. It takes over a minute, so CI ignores it.
