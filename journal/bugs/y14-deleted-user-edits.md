# Y14: a deleted user makes itself again, or replaces the functions

Rank 1. Fixed.

An admin that kept applying its own rules was back after 30 of 30 deletions. A deleted user flushed the functions at a node that was cut off, and replaced them at a gateway that was paused.

**Found by** two independent testers (models), of the gateway and of users' rights.

**Cause.** Rights were checked when the request was read, and never again. A gateway passed loads on with the admin password.

**Fix.** An edit checks its author in the users that it is worked out from, and the map takes it only if those are unchanged. See [the design](../one-order-of-rules.md). A node's log names the author of a gateway's edit.
The two other ways to set users are shut to a named admin: a gateway's order needs the admin password, and a follower's copy needs a site that does not sell.

**Cost.** None beyond rule U1's.

**Test.** `a_deleted_admin_cannot_make_itself_again` and `a_gateway_that_was_paused_serves_its_named_users_by_the_new_rules` in `tests/gateway/edits.rs`.
