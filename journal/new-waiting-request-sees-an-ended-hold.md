# A request that has waited can find a hold beside a write from after its end

Rank 2. Open.

A request that is sent just before a hold ends, and then waits, for example behind a new hold while a clock is in doubt, still finds that hold and can confirm it. It also sees other keys' writes from while it waited, so it can show a state that no single moment had. No seat was sold twice.

**Found by** the tester (a model) who made the last promise check: once in 131,718 requests under clock faults, and then in 10 of 10 with one node of three dead and one clock 0.7 s slow. With right clocks, 0 of 10. 0.4.0 does the same.

**Likely cause.** A request judges expiry by the answers to the [questions asked when it came](ask-first.md), and runs on the data as they are when its turn comes. By reading, a rival that takes the seat meanwhile replaces the key, so the late confirmation then fails. That was not tried.

**Why it is open.** No fix was tried: it was found after the last one had been tested. A request that has waited could ask again, or go by the newest time that its partition has used. Either changes the rule on which every hold rests.

**Test.** `a_read_that_has_waited_shows_no_hold_beside_a_write_from_after_its_end`, in `tests/surroundings/clocks/doubt.rs`, is expected to fail.
