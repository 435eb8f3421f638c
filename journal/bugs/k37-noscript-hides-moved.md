# `EVALSHA` at the wrong node got `NOSCRIPT`

Rank 2. Fixed.

After a move to a new node, redis-py loaded its script only on the nodes that it knew, and could not release a `Lock`.

**Found by** an independent tester (a model), while growing three nodes to four.

**Cause.** The port refused an unknown script before anything had looked at the key's slot.

**Fix.** The refusal goes to the key's partition as a ready-made reply, so it is routed like any request. In a transaction it now also gives the
transaction its slot. Asking the port's own map was the other option, but that can be behind the partition. `NOSCRIPT` now takes as long as a read.

**Test.** `an_unknown_script_is_redirected_before_it_is_refused` in `tests/routing/redirections.rs` failed before. In the tester's case the lock is released.
