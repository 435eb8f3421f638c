# Holds lasted for hours beside one fast clock

Rank 2. Fixed.

When a bare majority answered and one of its machines was 6 hours ahead, holds of 2 s lasted 6 hours, even after the cluster had healed.

**Found by** two independent testers, both models.

**Cause.** While nobody could be outvoted, holds started by the latest clock. That was thought safe, since it ends no hold early.

**Fix.** A start needs most members on both sides of it, within 60 ms. Otherwise the hold gets `TRYAGAIN`. "A is right and B is fast" looks the same as
"B is right and A is slow", so any start would be early in one or late in the other. Requests that need no time go on. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_fast_steady_clock`, and `two_nodes_with_right_clocks` for what must not be refused.
