# A leap of one machine's clocks made a few holds last as much longer

Rank 2. Fixed.

All nodes ran, and one machine's clocks leapt by 10 minutes. Of 1,180 holds of 2 s, 6 lasted 10 minutes.

**Found by** an independent tester, a model.

**Cause.** A start was the monotonic clock plus an offset from before the leap. The members confirmed only that it was not too early.

**Fix.** A start is one of the times in the members' answers. Offsets now only steer the steady clock, and say what is worth waiting for. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_leap_lengthens_no_hold`. `chaos` no longer excuses a late hold after a leap or a freeze.
