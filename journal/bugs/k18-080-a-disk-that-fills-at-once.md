# K18: some faults stop the whole node

Rank 3. Open. It was a known issue of 0.8.0.

**How it shows.** A stack overflow, a failed allocation or a crash in Lua's C code stops the node. So does a disk that another program fills between the node's measurement and its write. Each is a crash, and loses no confirmed write.

**The first three** have no known input: [a tester's 190 requests](../panics.md#what-a-second-tester-found) caused none. Rust aborts on the first two, and C code leaves the heap in doubt, so only a process of its own would contain them. With no input, they have no test.

**The disk.** The report names a checkpoint's write. The test shows that the log's write does the same, so giving up a round's file would not keep a busy node running. These were weighed on paper, and none was built:

| Option | Why not |
|---|---|
| Give up the round's or the merge's file | The log, the manifest and Raft meet the same full disk a moment later. |
| Repeat each write until there is room | The half-written checkpoint keeps the room that the log needs. A start removes it, and then [copes with a full disk](x40-unwritten-changes-wedge-disks.md). |
| Allocate every file ahead | It only moves the failure to the manifest and to Raft's files, unless those get fixed places, which is a new format. |

**Test.** Expected to fail: `a_disk_that_another_program_fills_between_two_measurements_stops_nothing`.
