# A step forward just after a cut sent cluster time back, again and again

Rank 2. Fixed.

Two nodes of three were cut from each other, and their wall clocks then stepped five minutes forward. The lag rose to half an hour, and every hold lasted 25 minutes too long.

**Found by** an independent tester, a model, who recorded clients' requests under faults.

**Cause.** A node keeps each peer's last answer for some seconds. It took the new lag from a wall clock that was read before the step, so that clock seemed set back, and with the third
node's it made a majority. The node went back, its lead grew, the lag was raised again, and so on until the answer was dropped.

**Fix.** Only answers to questions that were asked since the lag changed can show that most wall clocks are back. A new lag already brought a round of questions, so this costs nothing.

The simulator missed it because it let holds last longer after any step of most wall clocks, forward too. That allowance is gone.

**Test.** `cargo test --test surroundings just_after_a_cut_between_them`.
