# Holds taken after most clocks had stepped back lasted longer by the step

Rank 2. Fixed.

Two wall clocks of three were set back by 300 s, one of them on a dead node. Holds of 2 s that were taken afterwards had 298 s left once that node returned. With all nodes up, it hit holds taken in the first moments after the step.

**Found by** a tester, a model, in 4 runs of 4.

**Cause.** A start went by steady clocks alone. A wall clock that was behind, and not outvoted, put ends in doubt but not starts. Cluster time went back only once most wall clocks were heard to show the step.

**Fix.** A hold starts only from a time that most members are within 60 ms of by both of their clocks, as `TIME` does. Every majority has one of the clocks that stepped, so no hold starts from the old time. The change only adds doubt, so it can end no hold early. A change's stamp still goes by steady clocks, so writes that need no time are served as before.

No fix can serve both cases. "One clock is 300 s behind" and "two were set back, and one of them is dead" give the same answers, and need deadlines that are 300 s apart. Starting from the slow clock would end holds early if it alone is wrong.

**Cost.** While too few run to outvote a wall clock that is behind, new holds of a given length and `PTTL` wait for as long as its error, and past 1.5 s get `TRYAGAIN`. They were served before. In a cluster of two nodes that is so until the clock is set right. When enough run, they may wait for one more answer.

**Tests.** `a_step_back_that_too_few_nodes_show_lengthens_no_later_hold` in `tests/surroundings/clocks/doubt.rs` fails without the fix, and so does `a_wall_clock_that_went_back` in the node crate. The latter, and `a_slow_wall_clock_keeps_no_hold_past_its_time`, used to require such a start, and now require its refusal. The simulator still excuses late holds from a step back until the time is mended.
