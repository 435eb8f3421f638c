# After a cut, one connection's messages arrived out of order

Rank 2. Fixed.

Messages that one client published just before a cut reached a subscriber on another node 6 s late, after later ones.

**Found by** two independent testers, of the promises and of the clients, both models.

**Cause.** Nodes pass messages on over their control connections. After 1.5 s of silence the sender dials anew, but the kernel goes on resending
what the old connection held, and the receiver served both.

**Fix.** A process numbers its requests to a peer across connections. The receiver closes a connection whose request has been overtaken. That
covers every kind of request on the control port.

**Cost.** Those messages are lost, as "at most once" allows.

**Test.** `a_note_that_a_later_one_has_overtaken_is_dropped` in `crates/control/src/tests/late.rs`.
