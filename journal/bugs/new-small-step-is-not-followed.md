# A small step of all clocks was not followed, and `TIME` stayed refused

Rank 2. Fixed if all clocks are ahead, and the steady clocks are up to 30 ms apart.

**Found by** the data simulator, in seed 386, after a change had redrawn the seeds. It was not shown on real nodes.

**How it showed.** The wall clocks were right and 60 ms apart, with leads of 95, 95 and 23 ms. The nodes refused `TIME` until the lag would rise, and the leader saw no step.

**Cause.** The leader took clocks whose leads are over 70 ms apart to disagree. But each lead counts from its own node's steady clock. Those were 12 ms apart, which links of 30 ms hide.

**Fix.** If all clocks are ahead, their leads may be 90 ms apart.

**Cost.** Beside right clocks that are 70 to 90 ms apart, and all ahead, one wrong clock can now raise the lag to the later one's lead.

**Left.** Slower links can hide more. The refusals then last until the steady clocks have made up the excess, at 100 ppm.

It takes no step either. In seed 2934 of `8228252d`, freezes and power cuts left two steady clocks of four 29 ms behind that of the earliest wall clock, over links of up to 30 ms. The leads were −5, 59 to 80, 83 and 83 ms.
A node refused `TIME`, since most leads were over 60 ms. The leader saw no step, since one was not over 10 ms. Drift closes that gap in 80 s, and the simulator allows 3. The clocks' rules had not changed: other changes had redrawn the seed.
Dropping the leader's condition would let one wrong clock raise the lag beside any right clocks that are 70 to 90 ms apart. That was not tried.

**Tests.** `a_small_step_of_all_is_followed_though_the_steady_clocks_differ`. `steady_clocks_that_lag_beside_one_that_does_not_are_followed` is expected to fail.
