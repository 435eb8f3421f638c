# `status` blamed a clock that was ahead when one was behind

Rank 3. Fixed.

With one node of three dead and another restarted 200 ms behind, `status` said that a clock was ahead. Once the slow clock was set right it said nothing, though `TIME` and absolute expiries were still refused.

**Found by** a tester, a model, in 4 runs of 4. The words came with [the fix for small steps](new-small-step-delays-absolute-hold.md).

**Cause.** Wall clocks' leads count from the earlier steady clock, so the right node seemed ahead. Setting a wall clock moves no steady clock forward, and `status` spoke of steady clocks only past 500 ms.

**Fix.** While the lag is in doubt and the steady clocks are over 60 ms apart, `status` says that they are apart, and blames neither: two nodes cannot tell which is wrong. It says to restart each node whose clock is or was wrong. The refusals are as before.

**Tests.** `status_tells_how_to_mend_a_node_that_started_with_a_slow_clock` in `tests/surroundings/clocks/doubt.rs` follows the advice until `TIME` is served. `status_blames_neither` in the node crate has both directions.
