# Rebooted machines followed the first running clock that they heard

Rank 1. [A limit](../clock-limits.md#the-proofs): its fix did more harm, and was undone. It no longer happens if one of the guesses that answer [was agreed with](new-slow-answers-confirm-a-guess.md#a-step-within-the-wait) at the right time.

**Found by** the data simulator, as seed 2119. A model traced it. It was not shown on real processes.

**How it showed.** Cluster time lost 161 ms, so holds were late, though most clocks were right and a right one was no guess.

**Cause.** Most of six machines had booted. Node 1 was 168 ms behind, and had [confirmed its clock by waiting](new-slow-answers-confirm-a-guess.md). Node 2 was right and confirmed, but its uplink was full.
Guesses go back to the latest running clock. They took that to be the latest one that they had heard, went back to node 1, and then outvoted node 2.
A frozen machine that answered before a sound one would have cost its whole freeze in the same way.

**Tried** in `6bb01ab4`. Guesses that were over 60 ms ahead of every running clock that they heard waited for the silent members. Meanwhile they neither went back nor were confirmed.

**Rejected on paper.** Keeping node 1 a guess for longer: it would carry no hold through a step, and holds would end early.

**Why that lost.** A tester, a model, showed two things on five real nodes with one dead. A freeze of 150 ms of the only running machine stopped all holds.
And a step stayed unrecorded while the guesses waited, so when that machine rebooted too, a held seat was sold 253 s early. A late hold is the lesser harm.

**Tests.** `guesses_go_back_to_a_running_clock_only_once_no_silent_one_may_be_later` and `no_wait_confirms_a_guess_that_may_still_have_to_go_back` are expected to fail.

## Why every rule loses something

Three of five have booted. Node 3 kept running, and is *d* behind their guesses. Node 4 is silent.

| | Run 1 | Run 2 |
|---|---|---|
| Node 3 | Was frozen for *d*, and its wall clock was then set right | Is right |
| The wall clocks | Are right | All stepped forward by *d*, in an outage that was *d* shorter |
| Node 4 | Is right, and cut off | Is dead |

The four read the same clocks and get the same messages, for as long as node 4 is silent. Meanwhile they can do one of three things:

| Rule | Result |
|---|---|
| Go by the guesses | Holds end *d* early in run 2. |
| Go back, and record a step, as today | Holds end *d* late in run 1. |
| Refuse, as `6bb01ab4` did | In run 2 the map lacks the step for as long as node 4 is awaited, which is 10 minutes. If the four reboot in that time, holds end *d* early. |

Remembering node 3's clock in each boot record would not save the third rule, since a power cut erases those. It needs a step that the map holds as undecided, and cluster time that can go forward again by it.
That changes the map's format, and was not tried. So this is no proof against all refusals.
