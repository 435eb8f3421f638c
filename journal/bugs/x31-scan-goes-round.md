# A scan went round its partition again and again

Rank 2. Fixed.

Beside a dead node, a `CLUSTERSCAN` of 20,000 keys on disk went through them up to 63 times.

**Found by** a tester, a model.

**Cause.** The last step forgot its bookmark while it was evaluated. Its result was dropped because a lock's end was in doubt, and the repeat found no bookmark, so it began at the first key.

**Fix.** The last step only marks its bookmark as the first to go when the table needs room. Plain ageing would have let 128 short scans push out a slow one.
A repeated step in the middle gets the same new bookmark each time, so repeats push out nothing.

**Test.** `the_last_step_of_a_scan_can_be_repeated`.
