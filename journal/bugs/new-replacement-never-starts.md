# A dead node cannot be replaced while the survivors' steady clocks differ

Rank 2. Fixed.

One node of three was dead, and a survivor had been frozen for 0.3 s. The replacement was filled, but never got a copy. No release had this bug: the fix for [K2](k02-growth-after-a-step.md) brought it.

**Found by** an independent tester of the new design of cluster time (a model).

**Cause.** A new node had to be within 60 ms of the slower survivor, while steering takes it back only as far as the faster one.

**Fix.** It needs only answers from most members. Steering has then put it between their clocks, which is all that they can show.

**Cost.** None.

**Test.** `a_dead_node_is_replaced_while_the_survivors_clocks_are_apart` in `tests/surroundings/members.rs`.
