# `LINSERT` in the very middle makes a small list too costly to search

Rank 2. Open.

After 13,000 such insertions of tiny elements, `LPOS` and `LREM` of the last one pass a request's limit on searching. The node took over 300 MiB.

**Found by** a tester of the clients' commands, a model.

**Cause,** from reading. `position_between` starts with gaps of 256, so halving adds a digit of 8 bytes about every ninth time. Positions are never renumbered, and a search pays for their length.

**Not tried:** wider gaps in the later digits, and renumbering the neighbours of a long position.

**Test.** `positions_stay_short_if_every_insertion_is_in_the_middle` is expected to fail. Its 5,000 insertions make a position of 4,000 bytes.
