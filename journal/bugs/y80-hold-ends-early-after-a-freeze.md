# Y80 and K3: a hold ends early by a whole freeze

Rank 1. Fixed.

**Found by** the data simulator, as 109 ms in seed 1001701. A tester (a model) showed its real size. One machine of three was frozen for 62 s, and the other two booted. All lost power just after the next holds, and those were sold again 58.7 s early. With five nodes and links that returned one by one, it needed no second power cut.

**Cause.** The machines that had booted went back to the frozen clock, and started holds by it at once. Until the map had recorded that step, a boot or a right clock's answer took them forward again.

**Fix.** A hold does not start while most wall clocks are over 60 ms ahead of what the map records. [The options and the cost](../boots-beside-a-lost-clock.md#early-ends).

**Tests.** `no_hold_starts_by_a_time_that_a_power_cut_would_leave_behind` on real nodes, and `crates/node/src/time/keeper/tests/unrecorded_leads.rs`.
