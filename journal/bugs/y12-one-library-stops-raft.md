# Y12: one `FUNCTION LOAD` stops Raft

Rank 1. Fixed.

A library of 200 bytes generated long descriptions. After its load nothing failed over, while `status` said healthy, and after a restart no node served. Five refused loads of 15 MB, or three `FUNCTION DELETE`s of an 8 MiB name, kept a restarted node out.

**Found by** an independent tester of 0.8.0's new commands (a model).

**Cause.** The map checked a change's size only after Raft had committed it. Raft sent up to 64 entries at once, and the feed up to 128, whatever their size, and a control message may have 64 MiB. Voters that take no entries still answer Raft's heartbeats, so the leader stayed.

**Fix.**

- The leader tries a change of the users on its own map, and logs it only if that takes it. Every other entry is bounded by the number of partitions, or by the 4 MiB of an admin request.
- A batch of entries, from Raft or the feed, has 1 MiB at most, or else one entry. A log of over 16 MiB is cut by a snapshot.
- An entry sheds what no map could take as it is decoded, from the disk or from a peer, and has the same effect as before. So a log that 0.8.0 has wedged opens. The file is decoded as a stream, since it may unpack to gigabytes.
- A leader that has entries to commit, and has committed none for 2 s, says so, and `status` is not healthy.

A cluster that 0.8.0 has wedged cannot register a restarted node, so stop all its nodes and start them with this version. That was run with the folders that 0.8.0's own program had wedged in each of the three ways: all were healthy again.

**Cost.** Each entry is encoded once more, to learn its size. A node that is over 1 MiB of entries behind gets the whole map. `status --json` has `raft_is_stalled` for each node.

**Test.** The four in `crates/control/src/tests/sizes.rs`. Each has an entry for rule U3 in `testing/mutations/users.toml` that makes it fail.
