# A stalled restore wakes and overwrites live data

Rank 1. Fixed.

A restore was paused, and was run again from elsewhere, as the manual says. When the first one woke, it overwrote 57,980 of 60,000 seats that had been sold since.

**Found by** an independent tester of backups (a model).

**Cause.** The marker said which restore was unfinished, but not which process was running it, and no write looked at it.

**Fix.** The marker and [the fences](../bulk-write-fence.md) name one run, and a rerun replaces them before it writes. The first run's next write gets
`FENCED`. It then says that another has taken its place, and does not advise a rerun, since `import --overwrite` would by then destroy live data.
`import` had the same fault. It takes the marker before its first scan, so that a run which stalls there is ended too.

**Test.** `a_restore_that_wakes_after_its_rerun_and_a_restart_writes_nothing` in `tests/backup/late_writes.rs`, which fails with the program of `9a762b6`.
`a_late_request_cannot_open_a_fence_again` in `seats/tests/commands/bulk.rs` has the race at a run's start.
