# A switchover aged pending jobs by the difference between the sites' clocks

Rank 3. Fixed.

With the standby 10 minutes ahead, `XAUTOCLAIM` took 20 of 20 fresh jobs.

**Found by** an independent tester, a model.

**Cause.** Only deadlines were moved. A delivery has a Unix time in its row.

**Fix.** The follower compares the wall clocks every 5 s, and moves the times of deliveries and consumers by the part of the difference that is beyond doubt. Clocks that agree leave them exact.

**Test.** `pending_jobs_keep_their_age_whatever_the_standbys_clock_shows`.

**Cost.** A job's age can be off by a round trip and 120 ms. Times that were copied before a clock was set are not moved again.
