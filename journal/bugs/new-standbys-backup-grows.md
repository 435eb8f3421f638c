# The backup at a standby grew without bound

Rank 3. Fixed.

With 0.5 MiB of keys, it took 29 MiB after `--drop-older-than 1s`, which succeeded. At the source it took 1 MiB.

**Found by** an independent tester, a model.

**Cause.** Since [Y63's fix](y63-old-sites-backup-claims-the-present.md) it stored every change, but added no moment. A drop counts from the newest moment, and keeps all that follows.

**Fix.** It follows its cluster only while that sells, and then goes on as after a restart. A drop could not have folded those changes: a backup has one base, and a former source's must keep its last moment.

**Test.** `a_backup_stores_nothing_while_its_site_does_not_sell_and_catches_up_once_it_does`. It replaces an expected failure, which demanded that a drop shrink what is now never stored.

**Cost.** After a takeover, the first moment waits for a snapshot of all that has changed since the site last sold.
