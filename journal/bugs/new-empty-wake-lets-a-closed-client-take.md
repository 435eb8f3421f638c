# After a wake for nothing, a closed client takes a later job

Rank 1, fixed. A tester, a model, found it in the fix of [Y37](y37-closed-client-takes-a-job.md). 0.8.0 has it too.

**How it showed.** Two workers waited at a gateway, and closed one after the other, while the line to the node stalled for 0.3 s. A job that was pushed after both had closed was lost, in 8 of 8 tries.

**Cause.** The gateway took every wake to mean that there was something to take. But a node also wakes a waiter when the one ahead leaves, when a tenure ends, and after an ambiguous attempt.

**Fix.** The wake says whether the node has seen something for the waiter. After any other, the attempt only looks. If that look finds something, the waiter keeps its place, and is woken for it.

**Test.** `a_wake_for_nothing_lets_no_attempt_take_what_is_pushed_later`.

**Cost.** One more round trip, if a wake for nothing is followed by an element. The gateways' protocol 5 has one more frame, which gateways of 0.8.0 are not sent.

**The remainder, also fixed.** If a plain `LPOP` took the element that a waiter was woken for, its attempt could take a later one. A line now counts the falls of its supply, and a waiter takes only while some of what it was shown is left. Otherwise it looks again, which costs a round trip. A first look that finds something counts as a showing too. `a_wake_for_a_job_that_another_has_popped_lets_no_attempt_take_a_later_one` has the pop and the push in both orders.

Ending the permission at every push would starve waiters on a busy queue. Ending it only at an empty list misses a push that comes before the pop.

**What is left.** A client that closes while a job that it was shown is still there takes one job, as on Valkey. The count goes by lengths, so that need not be the same job: a list may be used as a stack, or one transaction may pop and push.
