# A frozen node among the seeds holds up new phpredis and redis-rb clients

Rank 3. Partly fixed.

A new phpredis or redis-rb client throws if the first seed that it asks is frozen, and tries no other. Given all the nodes, redis-rb stays out until the first one wakes, and phpredis can take 14 s. Give each new client one node, taking them in turn. The fault is the libraries'.

**Found by** a tester of the clients (a model), who gave both three seeds, as the manual advised. redis-rb wrote nothing in a freeze of 20 s, in 2 runs of 2. Of 40 phpredis clients, 5 and 6 took over 5 s.
Our own test gives one seed, which stays up.

**Cause.** redis-rb asks its seeds in order, and phpredis at random. Both go on after a refused connection, but not after a read that times out. A frozen node sends nothing, so no reply can help.

**Fix so far.** The manual's settings now take one seed at a time. In copies of the tester's scripts, 80 phpredis clients then took at most 4.2 s, and redis-rb 2.0 and 4.0 s. Shuffling would leave redis-rb like phpredis.

**Test.** `expect_frozen_seed_to_throw` in `tests/clients/driver.py` expects the exception, and then a client that starts from the live seed alone.

**Seen meanwhile.** At a load average of 85, that driver's unaimed redis-py flow once passed the limit for a kill, with 2.0 s and no error. Each of its workers must happen to draw one of the dead node's slots. In 40 more kills, no worker
paused for over 0.36 s, and the slowest recoveries, of 1.2 s, were those with the most draws. So it was probably luck with slow rounds. The test is unchanged.
