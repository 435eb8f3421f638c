# A Raft leader that nobody could dial stayed the leader

Rank 2. Fixed.

A firewall dropped what came in to the leader's ports. It stayed the leader, nothing failed over, and its partitions took no writes.

**Found by** an independent tester of the control plane, a model.

**Cause.** The leader dials for Raft, and the others dial for heartbeats. It judged its fitness only by the first.

**Fix.** A leader that gets no request from any node for 1 s steps down. It does not campaign again until one arrives, or it would win again. If even one node
can dial it, that node relays the others' heartbeats, as before.

**Cost.** None that we know of. A new leader has 2.8 s to get its first call.

**Test.** `a_leader_that_nobody_can_dial_gives_way` in `crates/control/src/tests/leadership.rs`.
