# The upgrade's steps copied the folders of running nodes

Rank 1, in the changelog only. Fixed before the release.

**Found by** a tester, a model, who followed the steps under a flat-out writer and then went back to 0.6.0. In two runs, 748 and 249 of 2,000 seats that were sold before the copy were gone. `cp` had failed, and `force-election` warned.

**Cause.** The step was taken from 0.6.0's, where all nodes had been stopped. A running node replaces files while `cp` reads them.

**Fix.** The step stops each node in turn, and says that going back loses the later writes.

**Test.** None in CI. With the new step, the tester's script lost none of those seats under the same load.
