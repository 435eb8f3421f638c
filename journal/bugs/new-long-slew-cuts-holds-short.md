# A long slew cut holds short

Rank 1. Fixed for slews of 400 ppm or more, apart from the oscillators' own error. A slower one [passes for drift](../early-holds.md#what-can-still-mistime-a-hold).

**Found by** a model that read the manual, which admitted it.

**How it showed.** While NTP slewed most clocks forward, a hold of 20 minutes ended 120 ms early, even with perfect oscillators. It was shown in a unit test only.

**Cause.** Steady clocks follow the wall clocks by 100 ppm, to make up for drift. They did so even while those gained far faster than an oscillator drifts.

**Fix.** A node makes no correction forward if its own wall clock has gained over 3 ms in the 10 s since the last. Drift explains 1 ms, and rounding 2 ms.

**What is left.** Wall clocks that are slewed by 100 ppm read exactly like right ones beside oscillators that are 100 ppm slow. And once a slew has ended, what the lag has not recorded of it is still taken up at 100 ppm.

**Cost.** Oscillators that are 400 ppm slow or more now get no correction, so holds are late by another 100 ppm.

**Tests.** `an_oscillators_drift_is_made_up_for_and_a_slew_is_not_followed`. `a_slew_of_100_ppm_for_twenty_minutes_cuts_no_hold_short` is expected to fail.
