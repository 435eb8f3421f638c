# Long requests that were answered still held up others

Rank 2. Fixed.

While slow uploads took half of the port's budget, one loader's pipeline made another client's 200 kB write wait 3 s and get `TRYAGAIN`. No release had this.

**Found by** a tester (a model), who was trying to break [the fix for slow uploads](new-slow-uploads-hold-the-turn.md).

**Cause.** A thread reads no long request while 8 MiB of them are unanswered. It took one for unanswered while its connection awaited as many bytes, for up to 3 s. The loader's later, short requests kept that true.

**Fix.** The thread keeps the sequence numbers of the requests that a turn started, and counts only those of them that are still awaited. The timer is gone. The tester's script then had 0 of 231 writes refused in each
of two runs of a debug build, and the slowest took 0.11 s.

**Test.** `long_requests_that_are_answered_delay_nobody_though_their_pipeline_is_still_open`, in `seats/tests/port/flow_control.rs`. Without the fix its write took 3.9 s.
