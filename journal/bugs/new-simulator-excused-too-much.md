# The simulator excused more than two fixes cost

A gap in the tests: closing it showed no bug in the seeds that CI runs. Fixed. Found by a model that read the changes.

| What passed | What is demanded now |
|---|---|
| Once a partition [needed mending](new-simulator-left-out-a-pair.md), any other failure to come to rest, except that of another partition's data | Every check of rest, except that partition's convergence and its active's place. The leader must call just those partitions degraded. |
| Such a wait after one disk's fault | Most of its copies have a bad block, or had their disks spoilt since the cluster was last at rest. |
| Once time [might be lost](new-reboots-outvote-a-running-clock.md), a rising lag and early times for the rest of the run | That ends when the time is mended. Only what the lag has taken up stays excused. |
| That allowance could begin at any change of the map | Only at one by which a member stops counting |

**Left.** None of CI's seeds ends in a need for mending, so the first two rows have not been seen to run. A run that does end so skips its later storms.
