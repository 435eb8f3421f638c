# Y13: a late load or `SETUSER` undoes a later one

Rank 1. Fixed.

A node was paused with a change in its socket. The client gave up, and a later change was confirmed elsewhere. The node woke and committed the first, which brought back a deleted user or an old library.

**Found by** three independent testers (models), of the gateway, the tools and users' rights.

**Cause.** An edit took its ticket only as it was committed, and worked itself out again on whatever it found. A gateway passed a load on as a plain command.

**Fix.** Rule U1: the process that has the client takes a ticket, then sees that the client still waits, and only then gives the order. See [the design](../one-order-of-rules.md). One tester's script froze a node at the word `REPLACE`, which no longer travels there. Frozen at the gateway's order instead, the load is `AMBIGUOUS` and the later one stays.

**Cost.** A client that closes its side of the connection before the answer gets no change.

**If the close is lost,** the edit is refused when one of the same user, or of any library, has arrived over 500 ms after it and been ordered. [The options, and why no more is possible](../one-order-of-rules.md#a-close-that-never-arrives). A client that really did wait that long gets an error, and nothing is changed.

**Test.** `an_edit_that_its_client_has_given_up_never_follows_a_later_one` and `an_edit_that_waited_in_a_paused_process_never_follows_a_later_one_though_no_close_came` in `tests/gateway/edits.rs`, and the test of turns in `crates/control/src/tickets.rs`.
