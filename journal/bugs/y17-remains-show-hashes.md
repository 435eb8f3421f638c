# Y17: the applications' password reads every admin's hash

Rank 1. Fixed.

**Found by** a tester (a model). The admin request `remains` gave any login the whole map, compressed, with the users' unsalted hashes.

**Cause.** It changes nothing, so it was listed among the requests that need no admin.

**Fix.** It needs an admin. Only `recover`, `seal` and `vouch` send it, and those need one to finish.

We did not leave the users out for others, as `map` does. `recover` builds the new lineage's map from these answers. If one node had another admin password, a map with no users could be prepared on the rest.

**Cost.** `recover --dry-run` needs the admin password.

**Test.** `the_applications_password_is_not_sent_the_map_with_its_users`, in `tests/access/leaks.rs`.
