# In a rolling upgrade, a withdrawn password gets in for good

Rank 1. Fixed. It came from the fix of [Y15](y15-old-rules-are-served.md), and was never released.

**Found by** a tester (a model). An upgraded node beside two of 0.8.0 got no maps, and took a password that had been withdrawn 4 s before. That connection could write once the cut had healed.

**Cause.** Rule U2 replaced the later check of a login from a time of doubt. But no table checks the rules until every node runs the new version.

**Fix.** Until then, that check is back. A connection that logged in while its node was cut off is closed once its user loses any password that it had then.

**Cost.** As in 0.8.0: during the upgrade, a login in the second before a node notices its cut is not checked again.

**Test.** `a_login_at_a_node_that_is_cut_off_ends_if_its_password_turns_out_to_be_withdrawn` in `seats/tests/port/restricted_users.rs`, which the fix of Y15 had removed.
