# X2: a data folder's own name was never synced

Rank 1. Fixed. Found by a tester, a model.

**How it showed.** A first start was killed between `mkdir` and the parent's sync. After a restart, a power cut took the whole folder, and likewise a finished backup. It was shown only on a model of POSIX.

**Cause.** Nodes and backups synced the parents only of folders that the same process had made.

**Fix.** `create_folder` syncs all the parents every time, on both sides of a symbolic link. A backup also syncs the files that it finds. The ledger example does the same for its database.

**Cost.** A sync for each parent, and for each file of a backup when a command claims it. Not measured.

**Tests.** `a_node_syncs_a_copied_folder_and_the_way_to_it` and `a_backup_syncs_a_folder_that_another_program_made_or_filled`.
