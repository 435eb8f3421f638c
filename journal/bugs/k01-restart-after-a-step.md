# Holds end early when nodes restart after NTP has set their clocks forward

Rank 1. Fixed.

Nodes booted five minutes behind, NTP set them right, and later two or all of them restarted. All 60 holds went to a second buyer.

**Found by** an independent tester of cluster time (a model).

**Cause.** A process starts its steady clock at its wall clock less the map's lag. The controller recorded a step only once it had lasted as long as it was
large, up to ten minutes. Until then each new process was ahead by the step, and most of them together ended holds. A test asserted that jump as right.

**Fix.** The lag follows most wall clocks after 300 ms, to within 30 ms. A node that stops cleanly waits for that. [The design](../who-counts.md) has the options, and the
one case that no design can mend: half of the members are gone before the map has the step.

**Cost.** If most wall clocks go forward for over 300 ms and then back, the holds of that moment last longer by the step. Before, a short excursion cost nothing.

**Test.** `when_most_clocks_step_far_ahead_no_hold_moves_whichever_nodes_restart` and `a_clean_stop_right_after_a_step_moves_no_hold` in
`tests/surroundings/clocks/steps.rs`. The first replaces the test that pinned the jump.
