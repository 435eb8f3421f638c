# X6: one read error at a start erased a sound copy

Rank 1. Fixed. Found by a tester, a model.

**How it showed.** One read of a footer failed with `EIO`, once. The partition's only current copy was gone for good.

**Cause.** The start emptied the partition's slot in the manifest, and its files were then reused.

**Fix.** The read is tried twice. If it still fails, or its bytes are wrong, the slot stays, and the node runs with a *stand-in*: an empty, damaged copy that journals no data.
Rounds carry the unread copy's entries, and each start tries it again. Only when the stand-in joins an active, or becomes one, does it journal the old copy's deletion.

| Option | Verdict |
|---|---|
| Only read again | An error that lasts for one start would still erase the copy. |
| Stop the node | One bad sector would stop all of its copies. |
| Treat it as a failed copy, which keeps its vote | Its position may be in the unread bytes. |
| **A stand-in** | Kept. It needs no new format. |

## The log and the manifest

These were still given up after two failed reads. A round cannot carry entries that it cannot read, so a stand-in was no help.

**Fix.** The start sets the manifest aside, and no file that it found is reused until every copy is proven. It then goes on as before, with damaged copies.
A later start tries the old files again for each copy that is still damaged and has the same last record. If they read whole, the copy gets its old layers back, and one more with its entries from the old log.
One new manifest publishes that, so a crash changes nothing. A manifest that is set aside keeps its own fallbacks, so several bad starts in a row lose nothing either.

The first version lost its fallbacks if the node died before it had logged anything more. The next start then saw no damage in the copy, or took it for new. Cutting the power before every step showed that.

| Option | Verdict |
|---|---|
| Stay loading until the peers have every partition | After a power loss on all, they wait for this node's answer, so one bad sector would stop the cluster. |
| Empty stand-ins | A forced election would lose the readable part too, and every copy would need a refill. |
| Free no log while a copy waits | The log would fill, and stop the node's other partitions. |
| **Set the manifest aside** | Kept. The manifest gains a list, within format 5. |

**What is left.** An old copy goes when its replacement begins to arrive, and not when that is complete.
If a sector that failed later reads as zeros at the very end of the log, that passes for a torn write, and rule F3 covers it. After a lost manifest, a disk that is over half full may have no room for the refill: empty its folder.
`a_full_disk_has_room_for_its_refill_after_its_manifest_could_not_be_read` is expected to fail. Without the manifest, nothing says which files belong to the copies that have been replaced.
Durable tables were [fixed later](new-durable-table-emptied-at-a-start.md).

If the start that could not read its manifest ends before it has registered, the next one gets the copies back, but counts them as an older disk's. If no other is current, they wait for a forced election, which loses nothing.
By reading, the boot record still names a run of the old log, and the new manifest does not list it. `a_start_that_ends_early_without_its_manifest_needs_no_forced_election` is expected to fail.

**Cost.** The unread files take their space until the copy is replaced.

**Tests.** `the_only_copy_outlasts_starts_that_cannot_read_it` and `a_copy_that_was_given_up_does_not_come_back`. For the log and the manifest, `tests/surroundings/bad_logs.rs` and `no_power_loss_costs_what_a_start_could_not_read`.
