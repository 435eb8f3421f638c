# Beside a dead node, one wrong steady clock stops new holds

Rank 2. Open, since every other rule mistimes holds. A model listed it from the manual.

**How it shows.** Two nodes of three run, and B's steady clock is *g* behind A's. New holds get `TRYAGAIN` until the third returns, or an operator runs [`reset-clock`](../cluster-time-rules.md#clocks-that-are-apart).

**Why it stays.** Each way to get there has a twin, in which both nodes read the same clocks and B's is the right one. A process cannot tell a leap from a pause.

| A is right | B is right |
|---|---|
| B freezes for *g*, and its wall clock is set right. | A leaps by *g*, and the other two wall clocks step by *g*. |
| All wall clocks go back by days, and B reboots and starts at the floor, which is *g* old. | The same, but the floor is new, and A has leapt by *g*. |
| B's wall clock was *g* ahead, and is set right in a reboot. | It is still ahead, and A has leapt by *g*. |
| B's oscillator is slow. | A's is fast, and all wall clocks are slewed with it. |

Going by A ends holds *g* early on the right, and going by B ends them *g* late on the left. Both columns are within the promise, so only a refusal keeps it.
[Job queues](new-job-queues-stop-with-time.md) go on, since the Unix time is the same in both.

**Tests.** `keeper/tests/refusals.rs` has one for each row, expected to fail.
