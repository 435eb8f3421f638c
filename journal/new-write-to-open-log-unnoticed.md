# Another program's write into the open log file is not noticed

Rank 3. Partly fixed.

A node stops if another program changes its files, but not if that falls between its own write to the file and the sync, which on a busy node is most of the time. The checksums then find the damage only when that file is next read.

**Found by** the tester (a model) who tried to break [the fix to the inventory](k61-refill-stops-node.md). Earlier releases have it too.

**Cause.** A file's time of change was not compared from the store's first write until it closed the file.

**Fix so far.** The time is noted after each sync, and compared by the checks and before the next write. That costs two `stat` calls a commit, which were not timed.

**What is left.** The store's own write sets the same time, so no `stat` can tell another one beside it. Noting the time before the sync would narrow the gap, but a network file system
may set it as late as the sync, and the node would stop for its own write. Only reading the log back would find them all.

**Tests.** In `crates/log/tests/store/folder.rs`: `a_foreign_write_to_the_open_file_is_noticed_though_commits_follow`, and `a_foreign_write_during_a_commit_is_noticed`, which is expected to fail.
