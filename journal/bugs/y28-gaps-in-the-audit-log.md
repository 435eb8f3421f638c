# Y28: the audit log misses refusals, restores and admin actions

Rank 3. Open: the worse ranks took the time.

**Found by** testers (models). A refused admin command is in the audit log but not in `ACL LOG`, and some lines name the wrong user. The applications' password can run `restore` with no line. While the log's output is blocked, admin actions go on and their lines are dropped (K23).

**Cause.** Each path writes its own line, or none. `restore` uses plain commands, so a node cannot tell it from an application.

**Tests,** expected to fail, in `tests/access/audit.rs`: `acl_log_shows_a_refused_admin_command` and `a_restore_needs_an_admin_or_is_logged`.

**One part is [fixed](new-named-login-counts-as-a-pipeline.md).** Each login of redis-py sends a subcommand that we lack, which was logged as a denial. `an_unknown_subcommand_is_no_denial_for_a_user_who_may_run_everything` now passes.
