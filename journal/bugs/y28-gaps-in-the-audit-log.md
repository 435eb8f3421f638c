# Y28: the audit log misses refusals, restores and admin actions

Rank 3. Fixed.

**Found by** testers (models). A refused admin command was in the audit log but not in `ACL LOG`. A gateway's change of functions was logged for the wrong user. The applications' password could run `restore` with no line. While the log's output was blocked, admin actions went on and their lines were dropped (K23).

**Cause.** Each path wrote its own line, or none, and all lines shared one queue.

**Fix.**

- The admin server tells the port of a refusal, which adds it to `ACL LOG`.
- A gateway logs an edit itself, with its author, since [edits became orders](../one-order-of-rules.md).
- Every `restore` and `import` first takes a marker by `BULKFENCE`, and the port logs who does. It needs no admin, since that user could write the same keys one by one.
- Admins' actions have 16 MiB of the log's queue to themselves, which is about 100,000 lines. Past that they are only counted. To refuse them instead would let a stuck log keep an operator from repairing the cluster.
- [Redis-py's logins](new-named-login-counts-as-a-pipeline.md) are no denials.

**Cost.** A blocked log holds up to 18 MiB.

**Tests.** In `tests/access/audit.rs`: `acl_log_shows_a_refused_admin_command`, `a_restore_is_logged` and `an_unknown_subcommand_is_no_denial_for_a_user_who_may_run_everything`. In `tests/surroundings/pipes.rs`: `a_blocked_log_keeps_the_admins_actions`.
