# A late offer kept memory set aside, and other copies stayed behind

Rank 3. Fixed.

A node that had caught up one copy could go on counting that copy at its old size, after keys were deleted. It then declined other copies that it had room for, until that stream ended.

**Found by** the simulator, in 2 of 100,000 seeds (12807 and 62570 on `69726dd`): a move never ended. It was not seen on real nodes, where a snapshot must first have waited for its stream's credit near its end.

**Cause.** A stream that has waited for credit is offered its snapshot again. The offer joined the link's control messages, which leave with the next frame, while the rest of the snapshot could leave with this one.
The consumer set the memory aside after it had installed the snapshot, and only an install or the stream's end gives it back.

**Fix.** The offer is written straight into the frame, so it always comes before its snapshot's end. No message changes.

| Option | Verdict |
|---|---|
| Offer each snapshot once | It needs a flag on the stream, and the first offer could still be overtaken. |
| Give the memory back when changes arrive | It takes a lock for every batch, and frees the memory while the table is still being installed. |

**Test.** `no_memory_stays_set_aside_once_a_snapshot_is_in`, in `crates/replication/tests/scenarios/offers.rs`, fails without the fix. Its first five forms passed without it: a link lets only an eighth of
`catch_up_window_bytes` be in flight, so their streams never ran out of credit.
