# The simulator left out a bad block beside an emptied disk

Rank 1, as a gap in the tests: no wrong answer was shown. Fixed. Found by a model that read the history.

**Cause.** That pair can leave a partition waiting for an operator, which failed a run. So no disk was allowed to forget while another copy had failed.

**Fix.** The pair is back, and only the wait is excused. A run may end early if a partition's active has failed, and no good copy has all that is committed.
Every other partition must have converged, and the whole history of replies is still checked. The simulator does not run `mend`.

**Test.** The seeds that CI runs.
