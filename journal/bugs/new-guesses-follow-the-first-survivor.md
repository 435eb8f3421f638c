# Rebooted machines followed the first running clock that they heard

Rank 1. Fixed.

**Found by** the data simulator, as seed 2119. A model traced it. It was not shown on real processes.

**How it showed.** Cluster time lost 161 ms, so holds were late, though most clocks were right and a right one was no guess.

**Cause.** Most of six machines had booted. Node 1 was 168 ms behind, and had [confirmed its clock by waiting](new-slow-answers-confirm-a-guess.md). Node 2 was right and confirmed, but its uplink was full.
Guesses go back to the latest running clock. They took that to be the latest one that they had heard, went back to node 1, and then outvoted node 2.
A frozen machine that answered before a sound one would have cost its whole freeze in the same way.

**Fix.** Guesses that are over 60 ms ahead of every running clock that they hear wait for the silent members, as they do when they hear no such clock. Meanwhile they neither go back nor are confirmed.

**Rejected on paper.** Keeping node 1 a guess for longer: it would carry no hold through a step, and holds would end early.

**Cost.** With four members or more, if most boot after a step while one runs on and another is dead, holds get `TRYAGAIN` until that one returns or is lost, or an operator acts.
The map records the step only then. If the last running machine reboots before that and the dead one never returns, holds end early by the step, as when all reboot.

**Tests.** `guesses_go_back_to_a_running_clock_only_once_no_silent_one_may_be_later` and `no_wait_confirms_a_guess_that_may_still_have_to_go_back`.
