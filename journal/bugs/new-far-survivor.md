# Rebooted machines stayed ahead of a far survivor

Rank 1. Fixed for a step that the answers show. [No rule ends it](#what-is-left) for one that the links' delay hides.

**Found by** a tester, a model, on real nodes.

**How it showed.** Two machines of three rebooted through a step of 10 minutes, while messages to the third took 300 ms. A second buyer got a held seat 286 ms early.

**Cause.** An answer places a clock only within its round trip. The guesses went back to the latest time that the running clock might show, were confirmed there, and outvoted it.

**Fix.** A guess that is over 100 ms past that time is wrong, so it goes back to the time that the running clock has surely reached. Other guesses cannot take it past that again.
A nearer one may be right, and goes back only as far as before. Otherwise one slow answer would lengthen holds when no clock was wrong.

**Cost.** After such a step, holds end late by the delay of the survivor's answers.

**Tests.** `keeper/tests/far_survivors.rs`.

## What is left

A step of *d* with questions that take *d* gives the same readings as no step with answers that take *d*. A rule that ends holds on time in the second case ends them early in the first.
So a step of at most the questions' delay plus 100 ms can still end holds early, by at most that delay. The proof does not cover those last 100 ms, which are for right clocks that differ.
`a_step_within_a_far_survivors_round_trip_ends_no_hold` is expected to fail.
