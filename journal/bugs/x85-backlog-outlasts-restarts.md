# X85: a backlog outlasts the restarts that caused it

Rank 2, open. A tester, a model, found it.

**How it showed.** Three nodes with a limit of 128 MiB, and several times as much data, shared three cores with an on-sale that they could hold. All were restarted four times. The backlog was still growing 40 s later.

**Cause.** Not traced. Late buyers' holds are evicted and then expire, so each write seems to cost more reads than before, which makes more buyers late.

**What failed.** We expected the fixes of [X84](x84-overload-gives-oom.md) to end it. They did not, and the backlog is larger with them. These are three runs each, in turns, beside three such clusters on a machine with 32 cores.

| Backlog at the end, in thousands | 0.6.0 | `8df7b4b2` |
|---|---|---|
| 44,000 writes/s, with restarts | 447, 382, 189 | 558, 475, 443 |
| 44,000 writes/s, with none | 0.3, 0.5, 0.3 | 18, 1.8, 0.2 |
| 34,000 writes/s, with restarts | 0.3, 0.1, 1.5 | 1.9, 0.1, 0.5 |

**Test.** None. It shows only near a machine's own limit, so it needs a benchmark.
