# X53: `KEYS`, `SCAN` and flushes miss keys in silence

Rank 1. Fixed for libraries that name themselves. Some cases remain.

**Found by** a tester (a model). After one clean restart, three libraries listed 614 of 900 keys. A drain between two nodes' turns hid keys too.

**Cause.** A library sends these commands to each node that it knows, and no `MOVED` corrects it. `DBSIZE` also skipped a partition that had just left, and `KEYS` reported a move with `TRYAGAIN`, which libraries hide.

**Fix.** `session/coverage.rs` refuses a connection that is older than another node's arrival in the slot map. It also reports each of the node's own moves once.

| Other option | Judgement (on paper) |
|---|---|
| Answer `MOVED` | The library would take the other node's keys for this one's |
| Answer for the whole cluster | Libraries add up the nodes' answers |
| Spare a connection whose slot map is newer than the move | Libraries refresh the map in the middle of a listing. And they fetch it from one node, so the others would still refuse |
| Refuse an old client only once | Its second try misses the same keys |

**What remains.** A client that names no library is recognised only on a connection that has fetched the slot map. One with an old map and only new connections looks like a new client. And a node that is first dialled over 10 s after a move does not report it. [Why we stopped there](../listings.md).

**Cost.** After a node's return, listing or flushing takes a new client. After a move, each connection gets one error.

**Tests.** The first four in `seats/tests/port/libraries.rs`. The fourth is an expected failure.

The fix made [phpredis's `keys()` fatal](new-phpredis-keys-is-fatal.md) after a move, which is fixed too.
