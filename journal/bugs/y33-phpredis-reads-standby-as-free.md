# Y33: phpredis reads a sold seat as free after a switchover

Rank 1, fixed. A tester, a model, found it, after a review had predicted it.

**How it showed.** At the old site, `GET` and `SET NX GET` gave `false`, which means that the seat is free.

**Cause.** The port had its own list of the codes at which phpredis must throw, and `STANDBY` was never added.

**Fix.** That list is gone. Every refusal takes its code from one type, and phpredis throws at every code of that type but `MOVED`. See [Y32](y32-refusals-were-text.md).

**Test.** `phpredis_is_made_to_throw_at_every_refusal`.

**Cost.** None.
