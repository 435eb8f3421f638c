# A drop that root ran locked the follower out

Rank 2. Fixed.

The manual's daily drop, run as root, left files that only root could read. The follower then failed at every start.

An independent tester of the backup commands, a model, found it.

**Cause.** New files had mode 0600, and belonged to whoever ran the command.

**Fix.** Each new file goes to the owner of `head`. A user who cannot give it away is refused. Files are now always created anew, so that a link in the
folder cannot lead root to give another file away. Refusing root would have been simpler, but would break the cron jobs that follow the manual.

Files that an earlier version left need one `chown -R`.

**Test.** `upkeep::as_root_a_command_leaves_every_file_to_the_backups_owner` in `tests/backup`. CI runs it when it is root.
