# Heartbeats spun just after a recovery

Rank 2. Fixed. Found by control seed 59529, and traced by a tester (a model). It was not seen on real processes.

**Cause.** Until the controller has seen a registration, it answers each of that node's heartbeats by asking for all reports. The leader's own were answered at once, so that loop starved the controller on one thread.

**Fix.** After a complete heartbeat that gets this answer, the node waits for its next beat. That can delay its first reports by one beat.

**Test.** `heartbeats_do_not_spin_while_the_controller_lacks_their_registration`. Its first form passed without the fix, because the controller already had all the reports of the earlier incarnation. The seed draws another run after any change, so it shows nothing now.
