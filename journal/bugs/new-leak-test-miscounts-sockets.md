# The test of leaks miscounted a node's sockets

Rank 3. Fixed.

`a_hundred_thousand_opens_and_closes_leave_nothing_behind` once gave up waiting for the levels that it had seen at its start.

**Found by** CI. The nodes' logs showed nothing wrong, and the test did not say which level differed. It now prints those that it waits for.

**Likely cause.** It counted a port's sockets in one reading of `/proc/net/tcp`, which repeats rows while other sockets come and go. A count that was too high at the start is never seen again.
Beside three processes that opened and closed sockets, 136 of 295 readings of four sockets gave five to seven.

**Fix.** It counts distinct inodes over five readings. That gave four in 59 tries of 59, and can hide no socket.
