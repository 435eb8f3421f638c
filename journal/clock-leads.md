# The map remembers where each wall clock was

[cluster-time-rules](cluster-time-rules.md#when-most-wall-clocks-are-set) describes the result. Models did all of this work.

## The problem

[Two long runs of the simulator](simulator-faults-and-hardware.md#with-slews-huge-steps-and-reboots) and a tester left these faults open:

| Fault | Cause | Fix |
|---|---|---|
| Reboots took up a slew in parts, and holds ended 119 ms early (seed 18,388) | A boot took its wall clock to be exactly at the lag | It starts from its recorded lead |
| With right clocks over 60 ms apart, one step and two reboots lengthened holds, each time | The same, and clocks that agreed were taken to have moved | The same, and most must have moved |
| One wrong clock of four raised the lag (seed 93,126) | A lower limit applied though a member was silent | It needs every member, and none may have stayed |
| A clock that had started at the floor set the lag (seed 53,646) | `may_be_behind` ended by a timeout | The timeout is deleted |
| A huge step back beside a slow clock lengthened holds (seed 89,231) | The huge step counted as a vote for the small one | It votes for staying |

The first three have one cause. The cluster kept one number, the lag, for clocks that differ. Where a clock really stood was known only to its own
process and to the current leader, so each reboot, death and election replaced it by a guess.

## The design

A member's *lead* is its wall clock, less the lag, minus its steady clock. The map now has three things about leads:

| What | Used for |
|---|---|
| Each member's latest, within 5 ms | A machine that boots subtracts it, and so goes on with its old steady clock |
| Each member's first under this lag | While some clock has stayed behind, the lag rises only if most have gained over 70 ms on theirs |
| Their spread, when all were last heard | A silent member may be that far from the others, in either direction |

A lead that is out of date cannot end a hold before the wall clocks do, since an end needs both clocks of most members.
A lead of over 560 ms is not recorded. That clock is wrong, and a reboot is the usual way to set it right.

| Option | Why not |
|---|---|
| Widen the simulator's waiver | The nodes had seen most of that slew, so they could have remembered it. |
| Raise the lag for every small lead | The median moves with one wrong clock. That was [the earlier fault](clock-spread.md). |
| Record only the median lead | With clocks at 0, 50 ms and an hour, and the third set right in a power cut, each round would lose 50 ms. |
| Keep the lead in the data folder | It needs no leader, so it would miss less. But it tells nothing of a silent member, and [a write there can hang](boot-record.md#the-design). |
| A booted node yields to any peer that has not rebooted | If that peer had been frozen, one clock would lengthen every hold. |
| Follow a small step only if no clock has stayed | Built, as `99d9781`, and it passed 40,000 seeds. But after two clocks of three step by 400 ms, `TIME` is refused for an hour. That breaks T3, and `a_small_step_that_too_few_nodes_show_makes_no_absolute_hold_late` failed. |

The others were rejected on paper.

A wrong guess: that if every lead is over 10 ms, every clock has moved. In 1 of 12,000 seeds, with links of up to 30 ms, [freezes](bugs/new-freezes-lose-time.md) had left all steady clocks
17 ms or more behind, and wrong clocks then raised the lag to 37 ms. So that low limit counts only if most clocks are within 70 ms of the earliest, and yet too far ahead to serve `TIME`.

## What it costs

- A Raft entry when a lead changes by over 5 ms, at most every 300 ms, and a few for the first leads after each new lag.
- If a member's clock was up to 500 ms off when it fell silent, a step back of the others by less is not followed until it returns. New holds wait out the difference.
- If one clock joins another that has been ahead since the lag was set, `TIME` and absolute expiries are refused until the clocks agree.
- A clock that was up to 560 ms ahead, and is set right in a reboot, starts that far behind. The others correct it. Beside a dead node that takes `reset-clock`.
- Steady clocks that disagree beside a dead node get no lower lag after a huge step back. New holds are refused until it returns or is `lost`.

## What cannot be fixed

Each case has two runs in which every node reads the same clocks and gets the same messages.

**What the wall clocks gain while most machines are off.** In one run they are off for 10 s, and the clocks are slewed by 1 s. In the other they are off for 11 s, and a hold of 10.5 s must be over.
A survivor cannot settle it: in the second run its machine was frozen for 1 s, and it is the wrong one. The same goes for a gain just before the power fails, which nothing has had time to record.
Here that is 300 ms and a commit, or as long as there is no leader. A file on each machine could shorten that time, but not end it.

**A step forward while no process runs, of up to 100 ppm of that time.** Stop every process for ten minutes by the oscillators, and let the wall clocks gain 60 ms on them.
In one run that was a step. In the other the oscillators are 100 ppm slow, and those 60 ms have really passed. So this is the allowance for drift and no second error:
both come from one count, `corrected_at`, and each millisecond of it is spent once. A hold that spans the stop is longer than the stop, and loses at most 100 ppm of its own length.

That needs the allowance to be spent before a new hold starts. A new process does so with its first map. By the code, a process that had been paused answered one question first.
It now corrects its clock before it answers. No test shows that race.

**Clocks that move one after the other.** One clock of three gains 400 ms, and an hour later a second does. In one run the first is still called right and the second is a fault.
In the other an operator is setting them in turn, and T3 demands that the lag rises. Most clocks have moved in both, so it does. No hold changes its length, and reboots no longer take the step back.
A member that died before its first lead was recorded is such a case too: it may have been ahead all along, or have stepped while it was down. Its first lead counts as 0.
At first it was taken at its return, and the test of a small step failed again.

**Most machines freeze in turn, on slow links.** In one simulated run four of five did, with links of up to 30 ms, and cluster time lost 64 ms. The old rule then raised the lag, and the new one would from 71 ms.
A thawed node knows the time only within a round trip. In one run its answers were slow, and its wall clock was then set right. In the other its questions were slow, and the clock was set too far.
This is [the known limit](bugs/new-freezes-lose-time.md), and it ends no hold early. We guessed that two clocks which were always 350 ms behind were to blame, and let a thawed node
go on to its wall clock less its first lead. The run still lost 64 ms, so that was dropped.

## Tests

- `steps_that_are_too_small_for_the_lag_do_not_add_up_over_reboots` in `tests/surroundings/clocks/slews.rs`.
- In the cluster crate, `no_wrong_clock_raises_the_lag_however_the_right_ones_are_spread` and `the_map_has_each_small_lead_until_the_lag_takes_it_up`.
- In the node crate, `a_reboot_takes_up_no_lead_that_the_map_has` and `cluster_time_goes_back_past_no_silent_clock_that_may_be_right`.
- The three that were expected to fail.

The simulator's faults and checks are unchanged, and the three seeds passed with the first version. That alone shows little, since the new command changes their runs.
The final version passed seeds 0 to 29,999.
