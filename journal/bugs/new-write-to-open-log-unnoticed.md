# Another program's write into the open log file is not noticed

Rank 3. The harm is fixed: it is found and repaired. The node still does not stop for the write itself.

A node stops if another program changes its files, but not if that falls between its own write to the file and the sync, which on a busy node is most of the time.

**Found by** the tester (a model) who tried to break [the fix to the inventory](k61-refill-stops-node.md). Earlier releases have it too.

**Cause.** A file's time of change was not compared from the store's first write until it closed the file.

**Fix so far.** The time is noted after each sync, and compared by the checks and before the next write. That costs two `stat` calls a commit, which were not timed.

**A second fix, built and undone.** The store's own write sets the same time, so no `stat` can tell another one beside it. The kernel can: fanotify says of each write whether the listener's own process made it,
and needs no privilege for that. With it, the write was noticed. But a tester (a model) ran the node under the system calls of systemd's `@system-service`, which lack fanotify, and it was killed
at every start with no log line, in 3 runs of 3. That is far worse than this bug. A killed node's process also ended 7 to 33 ms after the signal, against 5 to 11 ms, in 12 kills each.
Leaving the call out under any filter would leave it out in most containers and hardened services, for a mechanism that still misses writes through `mmap`.

**The fix for the harm.** The scrubber now reads the log back, again and again, at 0.5 MB/s. A busy node's log is replaced by a checkpoint before that gets far, and a quiet node's takes up to about ten minutes.
On a bad frame the node logs the file, writes images from memory, and leaves the segment at its next commit. That also repairs a sector that goes bad. The log of earlier starts is not read again.

**What is left.** No other way tells the writers apart.

| Way | Why not |
|---|---|
| Note the time before the sync | It narrows the gap to the write itself. But a file system may set the time as late as the sync, and the node would stop for its own write |
| inotify | It does not say who wrote. It does tell of a close, but also for a program that wrote nothing |
| A lease | A reader breaks it too, and must wait |
| Read each file back when it is closed | It would find them all, but doubles the disk's traffic |

**Tests.** `a_log_that_goes_bad_under_its_node_is_replaced`. In `crates/log/tests/store/folder.rs`: `a_foreign_write_to_the_open_file_is_noticed_though_commits_follow`, and `a_foreign_write_during_a_commit_is_noticed`, which is expected to fail.
