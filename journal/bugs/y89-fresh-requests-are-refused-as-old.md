# Y89: paused clients get others' fresh requests refused as late

Rank 2. Fixed.

**Found by** a tester (a model). About 16 clients left 100 MiB of replies unread. A loader beside them got up to 1.2 million `UNAVAILABLE` in 10 s, half of them within 0.26 s of their sending.

**Cause.** While clients' buffers take half of their budget, the port reads nothing ahead. It gave all that it read later the date at which it had first left something, until the socket was empty twice in a row. A busy connection's never is.

**Fix.** It asks the kernel how much is in the socket, and dates only that. The flag and its two ways of being cleared are gone.

**Cost.** One more system call for a turn that leaves input, and only while memory is short. What waits in the sender's own socket is then dated from when it arrives, so a long pipeline can be answered later than 2 s, as in [the open issue](new-pipeline-stalls-twice.md).

**Test.** `a_connection_that_is_never_empty_has_no_old_date`, in `seats/src/port/arrivals.rs`. The trickle's test beside it asked for an age of exactly 10 ms. Dates within 25 ms are now shared, as those of reads always were, so it allows that much more.
