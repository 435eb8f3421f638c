# Y79: `backup` failed for a user with `-function`, and hid why

Rank 3, fixed. A tester, a model, found it.

**How it showed.** After a minute it said `no node can list the functions`.

**Cause.** It asked three nodes at once, and dropped every error.

**Fix.** It keeps the last error, for the time too, and stops at its start if the user may not list functions. It cannot go on without them, since a restore would then lack them.

**Test.** `a_backup_names_the_right_that_its_user_lacks`.

**Cost.** None.
