# A cut-off node honours old rules, and applications can read hashes

Rank 3. Both are fixed. **Found by** a model's reading of the manual of 0.6.0, which admitted them.

| How it showed | Cause | Fix |
|---|---|---|
| A deleted user could go on reading at a node that was cut off, with no bound | The rules are in the map, which no longer reached it | While it knows that it is cut off, it refuses named users' key commands and `@admin` commands |
| `ACL LIST` gave unsalted hashes to the applications' login | Only changes needed the admin password | Other logins get the rules without the hashes |

The refusal takes the path of the node's own, so libraries are sent to another node as before.

**Cost.** Named users get no stale reads from such a node, nor service from a partition whose majority is cut off with it. A read that was already blocked there is not ended.
A copy of the users must be taken with the admin password.

**Tests.** `a_node_that_is_cut_off_honours_no_rules_that_may_be_old` and `users_need_the_admin_password_reach_every_node_and_outlast_a_restart_as_hashes`.
