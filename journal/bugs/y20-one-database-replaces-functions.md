# Y20 and K21: the user for job queues replaces the shop's functions

Rank 1. Fixed.

**Found by** reading, and shown by a tester (a model). The manual's user for job queues has `+@all` and only database 1. It replaced a library, whose code then took seats in database 0 with its callers' rights.

**Cause.** `FUNCTION LOAD`, `DELETE` and `FLUSH` name no key, so they needed only the command. The manual told operators to add `-function`.

**Fix.** They need to read and write every key of every database, which is what a library's code can do through its callers.

**Cost.** A named user who deploys functions needs `~* alldbs`. Some testers' scripts for other bugs load a library as a user of one database, and must add `alldbs`.

**Test.** `only_a_user_with_every_key_of_every_database_changes_the_libraries`, in `tests/access/leaks.rs`.
