# When clocks leave a choice, holds end late

[The manual](../docs/guarantees.md#time) describes the result. A model did this work.

## The problem

0.6.0 could end holds early after [reboots](bugs/new-reboots-outvote-a-running-clock.md), after [`reset-clock`](bugs/new-reset-cuts-holds-short.md),
in [a slew](bugs/new-missed-slew-is-taken-up.md), and in freezes that meet small steps. In each the nodes cannot tell a step of the wall clocks from a freeze, and they took it for a freeze.

## Rebooted clocks beside a running one

| Option | Verdict |
|---|---|
| **They go back to it, if they alone are a majority** | Chosen. It needs no operator, and is right unless every survivor was frozen. |
| Refuse until `reset-clock` | Never wrong, but two hardware clocks that are a little fast would stop all holds. Not built. |
| Yield to any peer whose steady clock trails its wall clock | It needs no new message, but one reboot and one freeze would then outvote a right clock. Not built. |
| Serve nothing after a boot until all members answer | One dead machine would stop a cluster after each power cut. Not built. |
| End holds by guesses until the survivor answers | Built first. With five nodes, three guesses linked up before it did, and holds ended at once in 8 of 19 rounds. |
| End none for the first 3.5 s | It only moves the case to a survivor that is paused or cut off for longer. Not built. |
| **Start and end no hold by guesses alone while a member is silent** | Added. It costs holds only, and after a power cut a dead machine usually needs the operator anyway. |

At first a guess was confirmed within 100 ms of most clocks. In seed 310 one that was 88 ms slow then took the others back with it, so it must now be [within 30 ms, or wait](bugs/new-right-clock-stays-a-guess.md).

Answers have no room for another field, so `time_guess` is a message of its own. 0.6.0 skips it, and its own answers count as no guesses.

## Freezes that meet small steps: a failed attempt

We built option 1186 of [freezes-add-up.md](freezes-add-up.md) again, which `5cbd1fc2` has: a thawed node subtracts whatever most clocks have gained.
We guessed that it had lost time only through [old answers](bugs/new-old-answers-make-a-majority.md), which were now fixed. That was wrong.

Of the first 600 seeds with storms of freezes, a minority moved the lag in 3 on 0.6.0. With the other fixes it did in 1, and with option 1186 too in 9.

It also still gained over 100 ms in `wall_clocks_that_are_set_too_far_after_each_freeze_end_no_hold_early`. That is run 2 of [the proof](freezes-add-up.md#why-no-rule-ends-it).
Only a node that never went on to its wall clock would pass it, and then [every plain freeze loses a link's delay](bugs/new-freezes-lose-time.md). So we kept just the part of 1186 that subtracts a gain of over 60 ms.

## What can still mistime a hold

Each has a test that is expected to fail, in `keeper/tests/limits.rs` or `keeper/tests/freezes.rs`.

| Case | Holds end | Why it stays |
|---|---|---|
| All machines boot with a step, or all but those that are `lost` or that the operator gave up | Early | It [looks like an outage](clock-leads.md#what-cannot-be-fixed). |
| Most boot, and the rest were frozen | Late | It looks like a step, by the same proof. This is the price of the choice above. |
| Freezes in turn, with errors under a link's delay | Either | [The proof](freezes-add-up.md#why-no-rule-ends-it), and the attempt above |
| Most boot with clocks before the floor, or with such a step undone | Late | [No clock saw the outage](#a-boot-with-absurd-clocks). Renewing the floor more often would save only the 10 minutes beyond it, and was not tried. |
| A long slew, or oscillators over 100 ppm slow | Early, or late | Both show as wall clocks that gain on the oscillators, so any rate that is followed is wrong in one. [Ignoring fast slews](#ignoring-a-fast-slew-a-failed-attempt) was tried. |
| An absolute expiry from when most clocks were slow | Late | Setting them right [looks like a wrong step](bugs/new-huge-step-mended-by-reboots.md#absolute-expiries-that-are-set-meanwhile), even with a mark on the deadline. |
| A relative expiry through a step back | Late | [One scale cannot serve both kinds](#a-step-back). Two could, and were not tried. |

### A boot with absurd clocks

A hold has five minutes left when all machines lose power. They boot in 1970, after one minute in the first run and after an hour in the second.
Disks, wall clocks and uptimes are the same in both, so whatever ends the hold in the second ends it early in the first.

Nor does it help that the clocks are set later, while running or in another boot. If the first run's are set 59 minutes too far, the runs are still the same.

### A step back

Two holds end in the same millisecond, one by `PX` and one by `PXAT`, so their stored deadlines are equal. All wall clocks then go back a minute.
Now the second must end a minute after the first, and no rule that reads only the deadline can do that. If cluster time stays, the second ends early. So it follows, and the first ends late.

This proves nothing for a deadline that is marked as absolute. That would change the format of tables, logs and backups, and the search for overdue keys would need both scales. It is the fix that is left to try.

### Ignoring a fast slew: a failed attempt

In "Follow no part of a fast slew", a node made no correction forward if its wall clock had gained over 3 ms in the 10 s since the last. In a unit test, a slew of 500 ppm then took nothing from a hold of ten minutes, where it had taken 60 ms.

But of the first 1,000 seeds with storms of freezes, a minority moved the lag in 4 with it, and in none without. Probably the corrections that it skips also make up for what freezes lose; we did not trace that. It was undone.
