# A node's own disk from before a move is refused after an upgrade

Rank 2. Fixed.

A cluster had moved to new addresses under 0.3.0, and was upgraded. A node that came back with its disk from before the move was refused as a copy's, and never caught up.

**Found by** a developer, a model, from a lead: it showed on real nodes once the old release had compacted its Raft log, after 1,000 entries. The [check for a drill's folder](new-drill-folder-returns.md) caused it, and no release has it.

**Cause.** Earlier releases kept no former addresses. The check took an address that was not on record for one that the cluster never had. A disk from before a node's last 16 moves met the same.

**Fix.** The map notes the incarnation from which its record is whole, and a folder that is [dated](new-drill-at-former-addresses.md) no later is not judged.

**Cost.** A folder from a drill that ran before the upgrade [may be taken](new-drill-from-before-an-upgrade.md), as those releases took it.

**Test.** `a_folder_from_before_a_move_that_an_earlier_release_made_is_not_a_copys`, in `crates/cluster/tests/cluster/map.rs`. The case was also run with the programs of 0.2.0 and 0.3.0.
