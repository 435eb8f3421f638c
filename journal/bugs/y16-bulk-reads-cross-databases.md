# Y16: a user of database 0 reads every database

Rank 1. Fixed.

**Found by** a tester (a model). A user with `~* +@read` and only database 0 got database 3's names and values from `BULKSCAN` and `BULKGET`, at nodes and gateways.

**Cause.** Those commands work on stored keys, whatever their database. The catalog asked only for every key of the connection's own.

**Fix.** They need every key of every database. We then read the catalog for the same mistake, and found two more. `BULKCOUNT` counts all databases, and `BRAID` gives a node's status, which names its hot keys.

**Cost.** A named user who runs `export` or an admin command needs `alldbs`.

**Test.** `no_command_shows_a_user_of_one_database_the_keys_of_another`, in `tests/access/leaks.rs`. It sends every command of the catalog, so a new one is covered.
