# While a clock is in doubt, a read of many ending holds is refused

Rank 2. Open.

While one clock is 100 ms slow or more, and a node is down or far away, a read of many holds that keep ending gets `TRYAGAIN` for as long as other clients use its partition. With a larger error, so do `PTTL`, and `TIME` in a script. Set the clock right.

**Found by** the tester (a model) who tried to break [the fix for requests that have waited](new-waiting-request-sees-an-ended-hold.md), which caused it. An `MGET` of 500 holds that end 20 ms apart was served 0 times of 6, and 65 of 65 before. With no other client, all were served.
At 55 ms slow it was served, but took up to 1.1 s. With right clocks, none of 45,204 requests was refused.

**Cause.** A hold is in doubt if it may have ended before the last request that overtook this one. That moment moves on with each of them, so some hold always is.

**Why the fix stays.** Those reads were served with states that no moment had. The other way out is to keep later requests behind one that is in doubt, and one slow clock would then delay the whole partition. That was not tried.

**Test.** `a_read_of_many_holds_that_keep_ending_is_served_on_a_busy_partition`, in `crates/node/src/time/keeper/tests.rs`, is expected to fail. It first shows that a quiet partition serves the read.
