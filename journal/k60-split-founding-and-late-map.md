# A founding can split, and a takeover could drop a partition that had just moved

Rank 2. Partly fixed.

If a founder restarts between two runs of `found`, the founders of the new cluster can refuse each other, and must be emptied and founded again.
A takeover no longer drops copies that a survivor gained in its last second.

**Found by** the project's control simulator, and by reading; the journal and the manual had both.

## The late map (rank 1, fixed)

A node that is no voter stored the map at most once a second. If only such nodes survived, and had restarted, the takeover's map did not
show their newest copies, and they deleted them. Now a node stores a map in which it gains a copy before its data path sees that map, unless its
Raft log has it (`keep_new_copies`). That costs such a node one write of the map for each batch of moves to it, during their elections.

It repeated on real nodes in 3 runs of 3. Test: `a_node_that_never_voted_keeps_the_copies_that_it_gained_just_before_the_loss` in `tests/identity/lost_site.rs`.

## The split founding (open)

The two attempts have different ids, and a founder keeps the id that it has. No write is lost, since at most one id reaches a majority.

We weighed letting a founder with a blank log take whichever id it hears next. But a mistaken second founding then meets the real cluster with
entries whose ids may be the same, and that can lose writes. A safe fix agrees on the id first, which is Paxos before Raft. It was not built.

Test, expected to fail: `two_attempts_to_found_end_in_one_cluster` in `crates/control/src/tests/late.rs`.
