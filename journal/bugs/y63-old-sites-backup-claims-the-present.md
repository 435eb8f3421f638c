# The old site's backup claimed the present, and lacked every later sale

Rank 1. Fixed.

After a switchover `--check` said "complete to" the present. A restore to that time succeeded, without any of 1,000 sales.

**Found by** an independent tester, a model.

**Cause.** A moment was vouched for by the cluster's own commits, whether it sold or not.

**Fix.** A backup adds moments only while its site sells, and warns otherwise. A new turn begins a new span, so no moment in between is offered later.

**Test.** `a_backup_has_no_moment_at_which_another_site_sold`.

**Cost.** A standby cannot be backed up to a moment: its copy trails the source by a lag that differs between partitions. The backup's head has one more optional field.
