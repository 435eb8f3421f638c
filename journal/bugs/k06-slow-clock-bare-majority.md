# Overdue holds refused buyers beside one slow clock

Rank 2. Fixed.

When a bare majority answered and one of its wall clocks was behind, holds outlived their time by that much, and could still be confirmed.

**Found by** the project's promise check, and shown again by two independent testers. All are models.

**Cause.** "Over" needed most members, and "still alive" was whatever was left. It needed nobody.

**Fix.** Both need most members. A key that one clock has passed and the other has not gets `TRYAGAIN`. No better answer exists: the active sees the same
when most wall clocks have gone back and one of them is dead, and then the hold is alive. New holds are still granted, since the steady clocks agree. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_slow_wall_clock_keeps`. The simulator no longer lets a hold be late by the sum of the clocks' errors.
