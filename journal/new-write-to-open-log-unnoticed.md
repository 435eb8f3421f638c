# Another program's write into the open log file is not noticed

Rank 3. Open.

A node stops if another program changes its files, but not for a write into the file that it is appending to. The checksums find the damage only when that file is next read.

**Found by** the tester (a model) who tried to break [the fix to the inventory](k61-refill-stops-node.md). Earlier releases have it too.

**Cause.** A file's time of change is not compared while the store has it open for writing.

**To try.** Comparing it just before each write, and noting it just after, costs two `stat` calls a commit, and still misses a write within the same tick of the file system's clock.

**Test.** `a_foreign_write_to_a_file_that_is_being_written_is_noticed` in `crates/log/tests/store/folder.rs`, expected to fail.
