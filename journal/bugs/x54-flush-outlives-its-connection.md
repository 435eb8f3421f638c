# X54: a flush goes on after its client has left

Rank 1. Fixed.

**Found by** a tester (a model). A second after the flusher had closed, 1,000 seats were sold, and over 800 were then deleted.

**Cause.** After a close or `CLIENT KILL`, a connection stays until it owes no reply, and a flush started round after round meanwhile.

**Fix.** No round starts once the client has hung up or been killed. The round in flight may still apply, like any write.

**Cost.** A client that closes only its sending side gets `AMBIGUOUS` for a flush.

**Test.** `a_flush_stops_when_its_client_is_killed` in `seats/tests/port/libraries.rs`.
