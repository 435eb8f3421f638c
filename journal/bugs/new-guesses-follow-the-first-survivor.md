# Rebooted machines followed the first running clock that they heard

Rank 1. Open: its fix did more harm, and was undone.

**Found by** the data simulator, as seed 2119. A model traced it. It was not shown on real processes.

**How it showed.** Cluster time lost 161 ms, so holds were late, though most clocks were right and a right one was no guess.

**Cause.** Most of six machines had booted. Node 1 was 168 ms behind, and had [confirmed its clock by waiting](new-slow-answers-confirm-a-guess.md). Node 2 was right and confirmed, but its uplink was full.
Guesses go back to the latest running clock. They took that to be the latest one that they had heard, went back to node 1, and then outvoted node 2.
A frozen machine that answered before a sound one would have cost its whole freeze in the same way.

**Tried** in `6bb01ab4`. Guesses that were over 60 ms ahead of every running clock that they heard waited for the silent members. Meanwhile they neither went back nor were confirmed.

**Rejected on paper.** Keeping node 1 a guess for longer: it would carry no hold through a step, and holds would end early.

**Why that lost.** A tester, a model, showed two things on five real nodes with one dead. A freeze of 150 ms of the only running machine stopped all holds.
And a step stayed unrecorded while the guesses waited, so when that machine rebooted too, a held seat was sold 253 s early. A late hold is the lesser harm.

**Untried.** Waiting guesses could remember the running clock that they heard.

**Tests.** `guesses_go_back_to_a_running_clock_only_once_no_silent_one_may_be_later` and `no_wait_confirms_a_guess_that_may_still_have_to_go_back` are expected to fail.
