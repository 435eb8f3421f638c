# Y75: `import` succeeded without the functions

Rank 1, fixed. A tester, a model, found it.

**How it showed.** One library with a Latin-1 byte kept all ten out, with exit code 0, after a dry run had passed. A library that only another primary had was lost with no word.

**Cause.** Functions were read last, from `--from` alone, and any error was only printed.

**Fix.** They are read first, from every primary. The command runs each library in its own process, by the code that a node uses, and compares the names of functions with the others' and the cluster's.
Whatever cannot be copied stops a dry run and a real one before the first key, unless `--skip-unsupported` is given. That includes two texts under one name, and a user who may not list them.

**Test.** `libraries_come_from_every_valkey_primary_and_one_that_cannot_stops_the_import_at_its_start`. The source's user in `a_valkey_as_old_as_redis_6_gives_expiry_times_that_are_never_early` gained `+function|list`, which the manual has always asked for.

**Cost.** None.
