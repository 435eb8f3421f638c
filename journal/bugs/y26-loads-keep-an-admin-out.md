# Y26: loads, or their size, keep an admin from restricting a user

Rank 2. Fixed.

Beside eight connections that loaded a library in a loop, 7 of 18 deletions failed after 10 s. With 1 MiB of libraries, `ACL SETUSER jobs -function` was refused.

**Found by** an independent tester of users' rights (a model).

**Cause.** Edits raced for one revision, and the leader's node nearly always won. Users and libraries shared their room.

**Fix.** Edits take turns, in the order in which they ask. A load that changes nothing leaves the revision alone. Users and libraries have 1 MiB each. See [the design](../one-order-of-rules.md).

**Cost.** The map can be 1 MiB larger.

**Test.** `a_crowd_of_loads_is_served_and_keeps_no_admin_out` in `tests/gateway/edits.rs`, and `a_bad_library_is_refused_and_replaces_nothing`.
