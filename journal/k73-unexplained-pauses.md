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

The second column is guesswork from reading the code. Those causes are fixed, or partly, but the runs above have not been repeated since. They were rare, so a few clean
runs would show nothing. Next, repeat the growth 36 times on 8 cores, and log each partition whose first commit waits for a snapshot.
