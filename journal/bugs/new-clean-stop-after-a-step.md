# Clean stops just after a forward step leave it unrecorded, and holds end early

Rank 1. Fixed.

Two wall clocks of three stepped five minutes forward. One of those nodes was stopped at once, and the other a second later. After their restart, 20 of 20 holds were sold twice.

**Found by** an independent tester of the new design of cluster time (a model). It is what was left of [K1](k01-restart-after-a-step.md), whose first fix had seen the gap and taken it for too narrow to meet.

**Cause.** A stopping node was kept only once most heartbeats showed the step. A drained node was gone before the others' next ones, and the step then looked like a minority's.

**Fix.** A stopping node whose own wall clock is ahead, or that a new leader has not heard yet, stays for 600 ms. By then the others have reported, and it is kept further if most have stepped.

**Cost.** A node whose wall clock is over 30 ms ahead takes up to 600 ms longer to stop.

**Test.** `clean_stops_right_after_most_clocks_step_end_no_hold` in `tests/surroundings/members.rs`.
