# A round waited for an image that a failed table would never give

Rank 2. Fixed.

**Found by** the simulator, in seed 2265. One partition stayed degraded. It was not shown on real nodes.

**Cause.**

1. A round asked for a copy's image. The copy's table failed before its shard had frozen it.
2. A failed table drops such a task, and nothing told the store. The image was never ready.
3. The store gives up on an image only when the log has grown by a quarter of a round. The node was idle, so the round never ended.
4. The node's memory was nearly full, so it held snapshots until the round's end. One of them was to rebuild the failed copy.

**Fix.** An image whose task is gone says that it has failed. The round then carries the copy's entries from the log at once, as it does later for a hung table. It does not matter why the task is gone, so a panic in freezing and a durable table's sync go the same way.

**A wrong guess.** [The first fix](new-round-and-rebuild-wait-for-each-other.md) took it that no round can end while a copy has failed. It made the seed pass, but left the round waiting. Prints in the round's step showed an image that was not ready, and no busy copy. The seed passes with this fix alone.

**Options that lost,** on paper:

- Call such an image ready, and let reading it fail. A durable table's image is never read, so it would count as synced.
- Give up on any image after a few steps when memory is short. A sound table that is slow would then be carried, which frees no memory.

**Cost.** None is known. No format changes.

**Left.** An idle node still waits for the image of a table that hangs, for as long as it hangs.

**Tests.** `an_image_fails_if_its_table_does_before_it_is_frozen` and `a_round_ends_without_an_abandoned_image_though_nothing_more_is_logged`.
