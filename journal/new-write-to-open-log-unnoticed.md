# Another program's write into the open log file is not noticed

Rank 3. Partly fixed.

Where the kernel refuses fanotify, as before Linux 5.13 and in many containers, a node misses another program's write that falls between its own write to that file and the sync. It misses one through `mmap` anywhere. The checksums then find the damage when that file is next read.

**Found by** the tester (a model) who tried to break [the fix to the inventory](k61-refill-stops-node.md). Earlier releases have it too.

**Cause.** A file's time of change was not compared from the store's first write until it closed the file.

**First fix.** The time is noted after each sync, and compared by the checks and before the next write. That costs two `stat` calls a commit, which were not timed.

**Second fix.** The store's own write sets the same time, so no `stat` can tell another one beside it. The kernel can: fanotify says of each write whether the listener's own process made it, and needs no privilege for that.
The store marks each file while it has it open for writing. The node names the folder, since the event has only a file id.

**Cost.** A killed node's process ended 7 to 33 ms after the signal, against 5 to 11 ms, in 12 kills each of release builds on a busy machine. Its connections closed as early as before, after 6 to 11 ms against 4 to 11.
The cost for each write was not timed. A user has 128 listeners by default, and further nodes go without.

**What is left.** No other way tells the writers apart.

| Way | Why not |
|---|---|
| Note the time before the sync | It narrows the gap to the write itself. But a file system may set the time as late as the sync, and the node would stop for its own write |
| inotify | It does not say who wrote. It does tell of a close, but also for a program that wrote nothing |
| A lease | A reader breaks it too, and must wait |
| Read each file back when it is closed | It would find them all, but doubles the disk's traffic |

**Tests.** In `crates/log/tests/store/folder.rs`: `a_foreign_write_to_the_open_file_is_noticed_though_commits_follow`, and `another_process_s_write_during_a_commit_is_noticed`, which needs fanotify.
`a_foreign_write_during_a_commit_is_noticed_without_the_kernel_s_help` is expected to fail.
