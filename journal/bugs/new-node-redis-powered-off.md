# node-redis stayed 7 s with a machine that was off

Rank 3. Fixed.

With the manual's settings, node-redis left a frozen node in 3.5 s, but one whose packets were dropped only after 7 s.

**Found by** an independent tester (a model), in 4 runs of 4.

**Cause.** It fetches the map only after an attempt to reconnect has failed, and by default that takes 5 s. A frozen node still accepts connections, so our test never waited for it.

**Fix.** The manual's settings, and the test's flow, have `connectTimeout: 1500`. The tester measured 3.3 to 3.5 s with it, in 6 runs of 6.

**Test.** None in the project shows it, since dropping a client's packets needs a firewall.
