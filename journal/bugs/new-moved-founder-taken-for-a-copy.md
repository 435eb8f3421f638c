# A founder that moves with old entries in its config is taken for a copy

Rank 3. Fixed in 0.6.0, by [stated identity](../recover-command.md).

`move` records the new address. The other entries of the node's config no longer decide whether it is admitted.
Shown by `founders_that_move_in_turn_with_only_their_own_entries_changed_are_admitted` in `tests/identity/removed_founders.rs`.

## Until 0.5.0

In a cluster that has removed a founder, another founder that moves is refused as a copy if none of the remaining entries under its `members` is current. Bring them up to date, and restart it. If two moved together, restart the other nodes too. Nothing is lost.

**Found by** the tester (a model) who tried to break [the fix that keeps a drill apart](new-drill-tied-by-removed-founder.md), which caused it. Each case failed 2 runs of 2, and passes on 0.4.0:

- Two founders move in turn, and each config gets only its own new entry. The manual says to give it to all.
- Both remaining founders move together. The manual says one at a time.
- The last founder has listed the present nodes after losing its disk, those then move, and it moves again. That followed the manual, which now has the further step.

**Cause.** With none of its map's addresses in its config, a node takes it that the whole cluster has moved, and leaves the removed founder's entry out. That was the only one that it shared with its peers.

**Why the fix stays.** Such a config is what a drill's is. The refusal is loud, and one restart ends it. Without it, a drill's nodes took the places of real ones.

**Test.** `founders_that_move_in_turn_with_only_their_own_entries_changed_are_admitted`, in `tests/identity/removed_founders.rs`, is expected to fail. It takes the way out first.
