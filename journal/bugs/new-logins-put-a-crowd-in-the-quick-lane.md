# A costly crowd that has just logged in holds up other clients

Rank 2. Fixed before any release had it.

**Found by** `slow_scripts_on_many_partitions`, in CI. Beside 1,000 new connections of a named user that ran slow scripts, another client waited 17 s and got 2,500 errors.

**Cause.** [The fix of Y15](y15-old-rules-are-served.md) has each login ask a table whether the rules are current. That request is cheap, and was all that the shard knew of the connection. So the whole crowd's first scripts ran in the quick lane.

**Fix.** Requests with no key count for no lane while they are among a connection's first 16.

**Cost.** A connection that sends only such requests, as a publisher does, is taken for new until its 17th.

**Test.** That one, unchanged, in `tests/isolation/overload.rs`.
