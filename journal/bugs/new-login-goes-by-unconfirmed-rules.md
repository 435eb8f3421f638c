# A login goes by an edit that most members lack

Rank 1. Fixed.

One request went by a user's new rules, and a later one at another node by the old ones.

**Found by** `chaos --edits`, in its first long run, just after a kill of the Raft leader. That run did not yet record which commands they were. Three runs with 140 more faults showed nothing. With Raft's traffic delayed by 15 ms, so that the leader has each edit first, it showed within 250 edits in each of four runs, and in none of four after the fix. The two that were read began with an `AUTH` by the new rules. The first run's seed then passed.

**Cause.** A port asks a table whether its rules are current, and then starts the request again. If an edit came in between, the request went by that, though no table had confirmed it. For a pipeline's later requests the gap had no bound.

**Fix.** An answer counts only for the rules that it was about, and otherwise the port asks again. A login checks that once more after it has looked the user up.

Reading found a second gap of this kind. A denial stood if no table could answer, so a node without a majority said `NOPERM` to a right that had been given. It is now refused like any request there, and a refused `MULTI` closes its connection.

**Cost.** One more round for a request that meets an edit.

**Tests.** `a_pipelines_login_does_not_go_by_rules_that_came_after_its_question` and `a_denial_that_no_table_can_confirm_is_a_refusal`, in `seats/tests/port/restricted_users.rs`. On real nodes, `no_request_goes_by_an_edit_that_only_the_leader_has` in `tests/gateway/one_order.rs`, which shows the bug only in some runs.
