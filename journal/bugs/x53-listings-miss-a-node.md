# X53: `KEYS`, `SCAN` and flushes miss keys in silence

Rank 1. Fixed for libraries that show themselves.

**Found by** a tester (a model). After one clean restart, three libraries listed 614 of 900 keys. A drain between two nodes' turns hid keys too.

**Cause.** A library sends these commands to each node that it knows, and no `MOVED` corrects it. `DBSIZE` also skipped a partition that had just left, and `KEYS` reported a move with `TRYAGAIN`, which libraries hide.

**Fix.** `session/coverage.rs` refuses a library once any partition may have changed its node. The first fix guessed from a connection's age, and missed a client with an old map and new connections. [Both designs, and the other options](../listings.md).

**Cost.** After a cluster's first move or restart, programs need `CLUSTERSCAN`, `braidstream flush`, or `listings = "unguarded"`.

**Tests.** `tests/routing/listings.rs`, the first four in `seats/tests/port/libraries.rs`, and `tests/clients/listings.py`.

The fix made [phpredis's `keys()` fatal](new-phpredis-keys-is-fatal.md) after a move, which is fixed too.
