# Y13: a late load or `SETUSER` undoes a later one

Rank 1. Fixed.

A node was paused with a change in its socket. The client gave up, and a later change was confirmed elsewhere. The node woke and committed the first, which brought back a deleted user or an old library.

**Found by** three independent testers (models), of the gateway, the tools and users' rights.

**Cause.** An edit took its ticket only as it was committed, and worked itself out again on whatever it found. A gateway passed a load on as a plain command.

**Fix.** Rule U1: the process that has the client takes a ticket, then sees that the client still waits, and only then gives the order. See [the design](../one-order-of-rules.md). One tester's script froze a node at the word `REPLACE`, which no longer travels there. Frozen at the gateway's order instead, the load is `AMBIGUOUS` and the later one stays.

**Cost.** A client that closes its side of the connection before the answer gets no change. One whose close never arrives cannot be told from one that waits.

**Test.** `an_edit_that_its_client_has_given_up_never_follows_a_later_one` in `tests/gateway/edits.rs`, and the test of turns in `crates/control/src/tickets.rs`.
