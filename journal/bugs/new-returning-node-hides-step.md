# As a node returned after a step forward, `TIME` was behind and absolute holds were late

Rank 2. Fixed.

Of three nodes, one was down while its wall clock and another's went five minutes forward. As it returned, a few `SET ... PXAT` were granted by the old time, and lasted five minutes too long.

**Found by** a tester, a model, who tried to break [the fix for two restarts](new-restarted-clock-hides-step.md): 2 to 6 holds of 60, in 4 runs of 4. Version 0.3.0 has it too.

**Cause.** A step was seen as a wall clock's lead over the same node's steady clock. A new process starts its steady clock from its wall clock, so its lead was 0. With the node
that had not stepped it made a majority that showed no step, and that released the waiting requests with the old lag.

**Fix.** The lead is taken over the time that most answers' steady clocks have reached, if that is earlier. Answers are compared by their offsets, each in its own favour, so a slow link raises no doubt.
Offsets can only add doubt here, so a leap that spoils them makes no answer wrong that was right before.

| Option | Why not |
|---|---|
| A new process does not answer until it has been corrected | After a restart of all nodes nobody would. |
| Compare the times in the answers as they are | Those that were given far apart would look like a step. |

**Cost.** A bare majority whose members are over 500 ms apart by both clocks refuses absolute expiries, as it already did `TIME` and relative ones. It cannot tell that from this case.

**Tests.** `a_node_that_returns_with_a_step_does_not_hide_it` in `tests/surroundings/clocks/restarts.rs`, and `no_unix_time_is_converted_while_a_member_that_is_ahead` in the node crate.
