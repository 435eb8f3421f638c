# On slow links, repeated freezes made holds last longer

Rank 2. Fixed for wall clocks that are equal. [The rest came later](../freezes-add-up.md), and changed the rule below.

Each freeze of a machine could cost cluster time one link's delay. With links of 40 ms, nine freezes of one machine after another made a hold 150 ms late,
and twenty 600 ms.

**Found by** a tester of the new design, a model. Version 0.2.0 does it too.

**Cause.** A node that is behind moved forward only to what its peers' answers said, which is one delay old, so that it never passed a right clock.
The next frozen node was corrected from it. Once most were 30 ms behind their wall clocks, that was recorded as a step.

**Fix.** A node that its peers have shown to be behind may go on to its own wall clock, once, and only if that lies within the round trip of the answers that
corrected it. If the wall clock stood still too, the node waits until it is set right.

| Option | Why not |
|---|---|
| Move to the middle of the round trip | The first design showed that any bias adds up, and that ends holds early. |
| Always move to a wall clock that lies within the round trip | Steps forward of under one delay would be followed, again and again, and end holds early. |

A wrong wall clock can now leave a frozen node one round trip ahead. That is one wrong clock, and nobody follows it: others move only to what most have reached by both clocks.

**What cannot be fixed.** A freeze that is shorter than the delay shows in no answer. All that the node sees is that its wall clock has gained on its monotonic one, exactly
as after a small step forward. One of the two must be mistaken for the other, and a late end sells nothing twice.

**Tests.** `cargo test --test surroundings freezes_of_one_machine_after_another`, and two unit tests in `crates/node/src/time/keeper/tests.rs`.
