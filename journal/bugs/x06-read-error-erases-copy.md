# X6: one read error at a start erased a sound copy

Rank 1. Fixed for checkpoint files. Open for the log and the manifest. Found by a tester, a model.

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

**What is left.** A block of the log, or both copies of the manifest, that fail two reads in a row are still given up for good. So are the layers of a durable table. A round cannot carry entries that it cannot read,
so the segment would have to be kept outside the log. That has not been tried. The old copy also goes when its replacement begins to arrive, and not when that is complete.

**Cost.** The unread files take their space until the copy is replaced.

**Tests.** `the_only_copy_outlasts_starts_that_cannot_read_it` and `a_copy_that_was_given_up_does_not_come_back`. `the_only_log_outlasts_a_start_that_cannot_read_it` is expected to fail.
