# X65: a restricted user's request stalls a port thread

Rank 2. Fixed. [The other half of X65](x60-waiters-without-an-owner.md) is about blocked readers.

**Found by** a tester (a model). A user with 100 rules like `~*{gig:7}*` asked for a key of 8 MiB, and another client's `SET` took 6 s.

**Cause.** Rights were checked before the key's length, and each pattern had a whole request's limit on work to itself.

**Fix.** Lengths are checked first. A long request can end its connection's turn. All the patterns of a check share one limit, of 8 million comparisons.
So do all the names of a `PUBSUB`, and all of a connection's subscriptions. Those were matched again every second, and now are only when the rules change.

A flat limit alone would have refused that user an `MGET` of a few thousand keys. So the rule that allowed one key is tried first for the next.

**Cost.** A request past the limit gets `NOPERM`, with the limit in its text, even if a later rule would have allowed it.
A subscriber past it is closed when its rules change. At first [hidden channels counted too](new-hidden-channels-count.md).

**Tests.** `a_key_that_is_too_long_is_refused_before_any_pattern_is_matched` and `all_the_patterns_of_a_request_share_one_limit_on_work`.
