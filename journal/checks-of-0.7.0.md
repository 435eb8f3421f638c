# The checks before 0.7.0

Models ran these side by side, on one busy machine with 32 cores and one disk. So a missed time limit may be the machine's doing, but we have not shown that.
The final code is `02238e62`. [The simulators' runs](seeds-of-0.7.0.md) and [the costs](cost-of-fixes.md) have their own pages.

## A tester's record

A tester who wrote none of the code recorded clients' requests under faults, and checked them against the promises with its own checkers. We ran its programs again on the final code, with new seeds.
No write was lost, and no answer was wrong. Two promises were broken:

- A paused replica took 702 MiB, against a bound of 678. [That bug](bugs/new-small-changes-load-large-values.md) was open.
- In one round with three slow disks, a cut and a kill of all nodes, 13 answers missed the limit of 2 s. The longest that we saw took 2.3 s. That is not traced.

## Upgrades

Clusters and backups that 0.6.0 and 0.5.0 had written under load, with every type and data on disk, were upgraded to the final code. Every key was intact.

## Chaos

`chaos --faults 200 --rate 80000` ran on `057679c3`, with the seed 12138124996755963879. In 133 million requests it found no wrong answer, and the copies were equal.
It failed all the same, with 334 errors in a trial of blank founders, which allows none. The first was a read that was in flight when the next fault killed its node. We did not look at the others.
A trial judges every request that overlaps it, so the next fault now waits 2 s. The run was not repeated.

`chaos trials` ran on the final code, with eight cores and the seed 7489268931157423404. It failed: after the first of 20 kills, writes resumed in 1,063 ms, against a limit of 1,000. The median was 218 ms. That is not traced.

## The demo

One run of `demo` failed, with 22 kB of catch-up data for partitions that did not move. It began just after a build. At 620,000 writes a second the rebalance took 28 s, and the nodes fell behind after the restart. No answer was wrong.
Later runs [traced such bytes to handovers for busy or slow nodes](bugs/new-demo-blames-loans-on-moves.md). We thought of halving the rate after any bad second, but a second reader found that this would only ease a failing test.

## The testers' scripts

Of the 105 scripts that show the bugs X1 to X88, 95 pass on the final code.

| Script | Why it fails |
|---|---|
| X7 | It follows the old runbook. With `mend` it passed on earlier code. |
| X52, X62, X63, X64 | They lack the manual's settings for redis-rb, Celery and BullMQ. With those they passed on earlier code. |
| X85, X88 | These bugs are open. |
| X24 | Its open part takes reads of over 40 ms, as a crowded machine can give. It had passed twice. |
| X41 | The folder took 2,277 MiB, against a bound of 2,240. It had passed at a lower rate, with 2,206. |
| X87 | A disk was called slow for a wait of 139 ms. That happened in two runs of four. |

X56 also fails with its option of two `WATCH`es.

## Mutations

There was time for a random 124 of the 355 at `82cbdcbd`, each with CI's seeds and not the usual 20,000. Of those, 119 came out as expected. One no longer compiled; it is rewritten, and has not run.
These four went unnoticed, and are not traced:

- D1, a delta replaces the layers below it
- F9, a folder has gone back only if its log is shorter
- N3, a survivor that misses the last step never begins
- S10, loading a run forgets which tombstones are gone

Three were traced later. No simulated table wrote deltas; now some seeds do, and seed 31 noticed D1. D1 and F9 also name the unit tests that had always caught them.
S10 changed an assignment that a later one repeats, and now changes that one.
