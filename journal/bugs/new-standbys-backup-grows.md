# The backup at a standby grows without bound

Rank 3. Open.

With 0.5 MiB of keys, it took 29 MiB after `--drop-older-than 1s`, which succeeded. At the source it took 1 MiB.

**Found by** an independent tester, a model.

**Cause.** Since [Y63's fix](y63-old-sites-backup-claims-the-present.md) it stores every change, but adds no moment. A drop counts from the newest moment, and keeps all that follows.

**Why it is open.** There was no time to try a fix. A drop cannot simply fold those changes: a backup has one base, and a former source's must keep its last moment. The likely fix is to store nothing while the site does not sell, and to catch up by a snapshot once it does.

**Until then,** run the backup only at the site that sells.

**Test.** `a_drop_shrinks_the_backup_of_a_standby`, which is expected to fail.
