# Y18: with no `admin_password`, the applications' password makes itself an admin

Rank 1. Fixed.

**Found by** a tester (a model). It sent `ACL SETUSER me ... role=admin`, logged in as that user, and flushed the cluster.

**Cause.** Changing users had its own rule, which asked for the admin password only if there was one. `role=admin` came later, and turned that into a way to every other right.

**Fix.** That rule is gone: users are changed by the same admins as everything else. Refusing only `role=admin` was the report's idea. That would still show this password the admins' hashes, and let it delete them.

**Cost.** A cluster with only `password` must be given an `admin_password` before its users can change. That needs no restart.

**Test.** `with_no_admin_password_the_applications_password_changes_no_user_and_sees_no_hash`, in `tests/access/leaks.rs`.
