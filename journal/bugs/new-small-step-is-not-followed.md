# A small step of all clocks was not followed, and `TIME` stayed refused

Rank 2. Fixed for steady clocks that are up to 30 ms apart.

**Found by** the data simulator, in seed 386, after a change had redrawn the seeds. It was not shown on real nodes.

**How it showed.** The wall clocks were right and 60 ms apart, with leads of 95, 95 and 23 ms. The nodes refused `TIME` until the lag would rise, and the leader saw no step.

**Cause.** The leader took clocks whose leads are over 70 ms apart to disagree. But each lead counts from its own node's steady clock. Those were 12 ms apart, which links of 30 ms hide.

**Fix.** If all clocks are ahead, their leads may be 90 ms apart.

**Cost.** Beside right clocks that are 70 to 90 ms apart, and all ahead, one wrong clock can now raise the lag to the later one's lead.

**Left.** Slower links can hide more. The refusals then last until the steady clocks have made up the excess, at 100 ppm.

**Test.** `a_small_step_of_all_is_followed_though_the_steady_clocks_differ`.
