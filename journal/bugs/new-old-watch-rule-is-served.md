# A node goes by a user's old `watch=` rule

Rank 3. Fixed. The fix of [Y15](y15-old-rules-are-served.md) missed it.

**Found by** a tester (a model). A node that got the map 0.3 s late applied a plain `SET` after `watch=required` had been confirmed. With no fault, 1 of 400 was refused after `watch=unguarded` had been.

**Cause.** A table checked a program again only against the user's permissions, and a denial by the mode asked no table.

**Fix.** A table refuses a plain write or a `WATCH` that the new mode forbids. The stamp says whether the port required a watch, and a transaction is discarded if it did not and now must. A denial of a plain write or a `WATCH` waits until the rules are confirmed. A transaction that was queued under another mode is discarded, as before.

**Cost.** One byte in each stamp, whose format was not released yet, and one round before such a denial.

**Tests.** `a_node_that_gets_no_maps_takes_no_plain_write_once_its_user_must_watch` in `tests/gateway/edits.rs`, `what_is_no_longer_allowed_becomes_its_error` in `seats/src/commands/program/stamp/tests.rs`, and `a_denial_by_the_watch_mode_goes_by_the_rules_that_a_table_has_confirmed` in `seats/tests/port/restricted_users.rs`.
