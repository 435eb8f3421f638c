# K28: after one full moment, the write budget refuses most writes for good

Rank 2. Fixed.

**Found by** a developer (a model), who ran the on-sale on 200 connections a node with a million requests in flight. One node took 7,000 writes/s of the 60,000 that it could, with a flat profile. That fits the nodes that [once fell to 1,400](../room-for-faults.md#what-stands-in-the-way), though those were not traced.

**Cause.** Connections that find the write budget full wait in a line, and only those near its head got room. Each left the line with one write, and joined its end with the next. So it never ended: 0.6 MB of 3 MB were in use, and nearly every write was told to wait. The pace followed the commits down, and writes that had waited 750 ms were refused, each with its chain.

**Fix.** The line keeps only the room that its connections wait for. Anybody may have the rest.

**Cost.** None was seen. Heavy writers still take turns.

**Test.** `a_line_keeps_only_the_room_that_it_waits_for`, in `crates/node/src/admission/write_budget/mod.rs`.
