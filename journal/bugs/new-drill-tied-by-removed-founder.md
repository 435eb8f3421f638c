# A removed founder's entry ties a drill to its original

Rank 2. Fixed in 0.6.0, by [stated identity](../recover-command.md).

Shared entries under `members` no longer mean anything. A drill's node waits until `recover --copy`, and admin commands sent to it ignore every node that is at its recorded address.
Shown by `removed_founders_entries_do_not_tie_a_drill_with_one_founder_left_to_its_original` in `tests/identity/removed_founders.rs`.

## Until 0.5.0

If a drill's configs keep a removed founder's entry under `members` as it was, the drill and the original can count as one cluster. Admin commands for the drill then reach the original, and a drill's node can take the place of a real one that is stopped. This can still happen if fewer than two of the listed founders remain, or through a drill's node that starts empty or has been restarted, while the drill's map still has one of the original's addresses. Change every entry under `members`, as the manual says.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** Nodes, and admin commands, take any founder's address that two configs share as a sign of one deployment. The steps said to change the nodes' addresses, and no node has a removed founder's.

**Fix.** The manual says that every entry must change. And a node that starts with none of its map's addresses leaves out the founders that this map shows as removed,
both in its handshake and in its status, provided that two founders remain. The other nodes of a move still list the remaining ones, whether they are blank or restarted.

**Options,** not tried. With one founder left, the rule would refuse [a last founder that moves alone](new-last-founder-cannot-move.md), which looks the same.
Leaving removed founders out at every start would cover restarts, but would change whom every node of such a cluster admits, also where nothing has been copied.
A blank node cannot know who was removed.

**Cost.** If all the remaining founders have moved one at a time, and their entries were not given to the other configs as the manual asks, a node that then moves with such a config
can be refused until its `members` is brought up to date. The removed founder's entry used to let it in. A tester [found three such cases](new-moved-founder-taken-for-a-copy.md). No format or message changes.

**Test.** `a_removed_founders_entry_does_not_tie_a_drill_to_its_original` in `tests/identity/removed_founders.rs`. The expected failure beside it shows the case with one founder left.
