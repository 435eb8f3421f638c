# A node took up a slew that it had missed

Rank 1. Fixed.

**Found by** the data simulator, as seed 82250 of `b7778e03`. A model traced it.

**How it showed.** Holds ended 118 ms early, with three members.

**Cause.** Node 1 was 39 ms ahead, after two restarts amid overlapping slews. Node 0 then leapt. Node 2 had been cut off, and found most clocks 39 ms ahead. It took that for a freeze, and went on 79 ms to its wall clock. It had noted no step of the others while cut off, and an answer that took 200 ms could not refute it. Node 1 then followed it.

**Fix.** A node that catches up also subtracts what most wall clocks show to have gained, if that is more than right clocks differ by. A smaller gain is [still taken up](../early-holds.md#freezes-that-meet-small-steps-a-failed-attempt), by at most a link's delay. [The manual](../cluster-time-rules.md#where-the-100-ms-go) adds up the allowances.

**Test.** `a_node_that_is_found_behind_takes_up_no_slew_that_it_missed`.
