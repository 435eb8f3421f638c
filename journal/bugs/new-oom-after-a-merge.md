# A write that has waited for a merge gets OOM as it ends

Rank 2, fixed. CI found it, in the test of [X41](x41-merges-fall-behind.md).

**How it showed.** Overwrites of 64 MiB filled a disk of 1 GiB while a merge hung. When the merge went on, the waiting write got `OOM`, in 10 of 32 runs on a busy machine.

**Cause.** The wait ended when the manifest dropped the merge's inputs. Their room returns later, once the tables have left them and the checkpoint thread has removed them. The start has a like gap: the room can be gone before a merge has been planned.

**Fix.** While the disk has no room and its files take over twice the data, writes also wait for up to 5 s from when it filled, and from the last backlog. A disk that was full before it had that waste starts no such wait, so that deletions go on. All of 60 runs then passed.

**Cost.** If a slow reader keeps the old files, deletions wait 5 s longer.

Its peers' actives still answered `OOM`, which took [another fix](new-waste-on-a-replica-gives-oom.md).

**Tests.** `overwrites_wait_for_merges_that_have_fallen_behind`, unchanged, and `writes_wait_from_when_waste_fills_the_disk_until_its_room_is_back`.
