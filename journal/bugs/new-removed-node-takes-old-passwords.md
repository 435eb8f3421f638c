# A removed node accepts a withdrawn password

Rank 1. Fixed.

For up to 10 s after `rebalance --remove`, the removed node let named users in by its last rules. They got only redirects and the slot map.

**Found by** the engineer (a model) who built [one order for edits](../one-order-of-rules.md).

**Cause.** A removed node stays to redirect libraries, and those log in first. It can ask no table, so it skipped the check. The journal said that no reply could be right. That was true only because the node left the cluster before it had seen its clients off.

**Fix.** The order is now that of a stop. A node that holds nothing stays a member, and checks logins, while a library that it has lately served has not been redirected. Once it is removed, it closes a connection that tries a named user's login. At an error a library would give up, and at a close it asks another node.

**Cost.** A removal ends up to 6 s later. A named user's library that was quiet for the last 5 s, and then opens a connection to that node, recovers as after a stop. Open connections, and the configured passwords, get their redirects for 10 s as before. The vitals have one more optional field.

**Tests.** `a_removed_node_takes_no_password_that_it_cannot_check` in `seats/tests/port/restricted_users.rs`, and `a_leaving_node_checks_logins_while_a_library_may_come_and_then_takes_none` in `tests/routing/redirections.rs`.
