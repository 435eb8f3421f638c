# `backup` did not say that the nodes were too old for it

Rank 3. Fixed.

Beside nodes of 0.2.0, `backup` printed nothing for 60 s, and then said that partition 0 had no active and that it should be run again. A follower only warned, and never added a moment.

**Found by** a model, as a lead. A developer (a model) reproduced it with 0.4.0 and a node of 0.2.0.

**Cause.** Nodes before 0.3.0 do not tell the tags of their histories, so no survey gives a goal.

**Fix.** If all the nodes that answer are that old, `backup` fails at once, before it touches the place, and names their version. One old node beside newer ones stops no backup, and nodes of 0.3.0 are backed up as before.

**Test.** `nodes_are_refused_only_if_all_that_answer_are_too_old` in `seats/backup/src/goal.rs`. CI has no program of 0.2.0, so the real case was run by hand, before and after.
