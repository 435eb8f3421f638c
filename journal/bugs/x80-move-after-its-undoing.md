# A `move` took effect after its undoing had reported success

Rank 3, fixed. Found by a tester (a model), with a voter's disk hanging.

**Cause.** The leader answered a move to the recorded address from its committed map, while an earlier move was still in the log.

**Fix.** It first commits an empty entry, and then compares. That costs one more entry for each `move`.

**Test.** `a_move_back_is_not_done_while_the_move_away_is_still_in_the_log`.
