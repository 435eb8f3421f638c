# L3: a clean stop did not seal the log

Rank 1, with a rare trigger. Fixed for a clean stop. Found by a tester, a model, in reading.

**How it showed.** A flipped bit in the last frame of a log passed for a torn write, also after a clean stop. The start reported nothing, and the frame's entries were gone.

**Cause.** `Log::close` writes an empty frame after the last batch, so that damage before it shows as a gap. The node never got there: it leaked the store's threads, since joining them can hang on a stuck disk.

**Fix.** A node that stops joins them on a thread of its own, and waits for that for up to 2 s.

**What is left.** After a crash, no rule can tell the two apart: a frame that was half written and one that was synced and then spoilt leave the same bytes. Damage that takes both the last frame and the seal looks the same too.

**Cost.** A stop takes one more sync, or 2 s more on a stuck disk.

**Test.** `damage_to_the_last_write_before_a_clean_stop_is_noticed`.
