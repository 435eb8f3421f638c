# After `rebuild_delay`, third copies take the room that a forced election needs

Rank 2. Open.

If one of two racks is lost with the nodes about two thirds full, and `force-election` comes after `rebuild_delay`, the partitions that kept one copy
go on waiting for memory. Add a node, raise `memory_limit` or delete keys, and run it again. Nothing is lost.

**Found by** a tester, a model: six nodes at 64% to 68% of their limit, in 5 runs of 5. Before the delay, the same command brings every partition back.

**Cause.** The partitions that kept two copies rebuild a third. `controller/reservations.rs` holds room back only once an election is being forced.

**Not tried.** Room could be reserved for each partition that waits with one copy. Its size is only estimated, and its second copy's node is chosen only when it is forced.
A wrong reservation would stop rebuilds that protect data, so this is no small change, and there was no time to have it tested.

**Done beside it.** A takeover's dry run now says when second copies will probably not fit. It goes by the mean size of the survivors' copies, so it says nothing
if they have restarted and loaded none. `survivors_with_no_room_for_second_copies_are_not_filled_either` shows it.

**Test**, expected to fail: `third_copies_leave_room_for_the_second_copies_of_partitions_that_wait`, in `tests/identity/forcing.rs`.
