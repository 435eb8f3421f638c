# A backup said "complete" for a moment that it could not restore

Rank 1. Fixed.

On a busy cluster a single run printed "complete to T" and exited with 0, and after the next run T could not be restored.

An independent tester of the backup commands, a model, found it. With 50 MB/s of writes and a disk of 25 MB/s, Monday's run succeeded. After a mass deletion and
Tuesday's run, Monday's seats were gone from the backup.

**Cause.** A moment is exact only if no snapshot comes between asking for a goal and reaching it. After five goals with snapshots the run
gave up on that, and reported success. `--list` and `--check` printed the same inexact time. It could be restored only as the newest state,
which the next run replaced.

**Fix.** "Complete to" is now the newest moment that `--until` takes, in the run's last line, in `--list` and in `--check`. A single run fails
after ten goals without one, and says why. So does a follower that is stopped without one, and `--check` on a backup that has none.
A follower warns after a minute without a new moment. Before, it warned only if no partition moved at all.

**Cost.** A backup that is slower than the cluster's writes now fails, where it used to mislead. Its newest state can still be restored.
Making the cluster wait for it would break the promise that no write waits for an observer.

**Test.** `pace::a_run_that_adds_no_moment_fails_and_so_does_the_check` in `tests/backup`. A slow disk shows the fault only on a machine
that can write fast enough, so the test relays the link itself, and writes 40 MiB in the middle of each snapshot.
