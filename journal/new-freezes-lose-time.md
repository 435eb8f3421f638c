# On slow links, repeated freezes make holds last longer

Rank 2. Open.

Each freeze of a machine can cost cluster time one link's delay. With links of 40 ms, nine freezes of one machine after another made a hold 150 ms late,
and twenty 600 ms. No hold ends early, and on a fast network nothing shows.

**Found by** a tester of the new design, a model. The last release does it too.

**Cause.** A node that is behind moves forward only to what its peers' answers said, which is one delay old, so that it never passes a right clock.
The next frozen node is corrected from it. Once most are 30 ms behind their wall clocks, that is recorded as a step.

**Not fixed.** These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| Move to the middle of the round trip | The first design showed that any bias adds up, and that ends holds early. |
| Move to the node's own wall clock, if that lies within the round trip | It would mend this case. But a wall clock that is slightly ahead then carries the steady clock past the right ones, by up to a delay, and small steps forward would be followed. That trades late holds for early ones, and needs a long simulator run first. It is the likeliest fix. |

**Test.** The expected failure `cargo test --test surroundings freezes_of_one_machine_after_another`.
