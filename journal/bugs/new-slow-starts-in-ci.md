# Identity tests failed on slow starts in CI

Partly fixed, in the tests. Found by three runs of CI, and traced by a model.

**How it showed.** When 34 identity tests first ran together, a new node missed the 3 s that `rebalance --add` gives it, `recover` timed out, or a port was not open.

**Cause.** Each node [maps 320 MiB in advance](../../docs/configuration.md#environment), as in 0.6.0. In this virtual machine a first touch took 0.2 to 3.4 s of CPU for each GiB, and those tests start over a hundred nodes at once.
Three of the tests that had failed, side by side on four busy cores, twice each way:

| `BRAIDSTREAM_PREFAULT` | Nodes' peak memory | Kernel's CPU | User CPU | Wall |
|---|---|---|---|---|
| `true` | 3.4 and 3.8 GB | 41 and 13 s | 5.5 and 4.2 s | 27 and 19 s |
| `false` | 0.8 and 0.8 GB | 7 and 3 s | 3.8 and 3.5 s | 14 and 13 s |

The failures themselves were not repeated on four cores, so this is the likeliest cause and no proof.
We had guessed that syncs stalled. No light test and no start syncs a whole file system, and beside 34 of these tests on four cores the worst sync took 50 ms.
A start does [sync more than it did](x01-copied-folder-not-synced.md).

Two set-ups also raced. One waited for a line that the node's earlier process had already logged. Another copied a running node's folder, and `cp` failed when a draft was renamed.

Four more tests copied running nodes' folders, and one of them failed a later run. Two now pause the nodes meanwhile, and two copy again.

**Fix.** CI runs the identity tests with that tuning off. The first set-up clears the log, and the second copies again. Two waits that had been added for slow starts are gone again.

**Syncs stall too.** In a later run with 34 tests at once, three failed. The logs of two show syncs of 0.8 to 1.6 s, so the first guess was also right. We do not know what stalled the disk.
In the third, `recover` ended a planned move by saying that copies were old or damaged; that is not traced. CI now runs 18 at once, which makes such stalls less likely at best.
