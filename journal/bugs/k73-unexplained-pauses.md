# Unexplained pauses on overloaded machines

Rank 2. Open.

On machines with too few cores, partitions have gone up to 8 s without an active, and answers have taken up to 3.6 s or been `AMBIGUOUS` with no fault. No answer was wrong.

**Found by** the project's own runs and an independent tester (models). None has been made to repeat, so there is no test.

| Seen | What may explain it |
|---|---|
| Handing actives back to a returned node left dozens of partitions without one for 8 s | [K62](k62-failover-behind-a-move.md): the new active's first commit needs a snapshot, which waited behind others |
| Growing from 8 nodes to 12 gave a few `AMBIGUOUS` replies, in 4 runs of 36 on 8 cores | K62, or [a sender that was called slow](new-refill-never-ends.md) |
| Answers took up to 2.3 s after a power loss | [Snapshots that were frozen one by one](new-failover-by-serial-snapshots.md) |
| One stutter gave a gap of 1.6 s | The same, since a stuttering active leaves its replicas unevenly behind |
| One recorded run beside four other clusters had 1,246 answers of 2 to 3.6 s, and none with its seed alone | The machine |
| At a load of 190 on 32 cores, a test of metrics took 7 s, and eight requests did not get their expected replies. Its node had given up five actives half a second after the founding, and no node was called slow | Unknown. A test beside it was writing gigabytes to the same disk |

The second column is guesswork from reading the code. The causes that it links to are now fixed.

**Attempts to repeat it**, after [paced links](../paced-links.md). All nodes and the load shared 4 cores with builds. There were 4,096 partitions, on-sale load, and one more client
for each of 60 partitions that wrote every 50 ms. The errors and gaps are those clients', so a fault in a few other partitions could be missed.

| Run | Times | Took | Errors | Longest gap |
|---|---|---|---|---|
| Growing from 8 nodes to 12, at 60,000 writes/s | 3 | 26 to 27 s | None | 0.85 s |
| Shrinking again | 3 | 14 to 23 s | None | 1.06 s |
| Both, on a debug build at 30,000 writes/s | 1 | 25 and 24 s | None | 1.29 s |
| Handing actives back after a kill and 4 s away, at 60,000 writes/s | 4 | 4 s from the start | None | 0.27 s |

Nothing repeated, and no node was called slow. But at 4 runs in 36, four growths would all be clean 62% of the time, so this shows little. The gaps of over a second
while moving are not explained either. The other three rows were not tried. Next, repeat the growth 36 times, and log each partition whose first commit waits for a snapshot.
