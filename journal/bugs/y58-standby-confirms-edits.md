# Y58: a standby confirms changes of users and functions, and drops them

Rank 1. Fixed.

After a switchover the old site confirmed loads and deletions, and its follower put the source's users back. Loads that were confirmed during a switchover were lost too.

**Found by** two independent testers (models), of the standby and of new commands.

**Cause.** The map took an edit whatever the site's role.

**Fix.** The map refuses an edit unless the site sells, so none comes after the entry that stops it. The client gets `STANDBY`. Before cluster version 4 only the editor checks that.

**Cost.** An edit during a switchover is refused, also at a gateway.

**Test.** `users_change_only_at_the_source_and_are_copied_also_once_that_has_gone_back` in `tests/standby/following.rs`.
