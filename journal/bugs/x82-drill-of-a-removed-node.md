# A drill could not start a node that the original had since removed

Rank 3, fixed. Found by a tester (a model): the drill's node exited, and `recover --copy` failed.

**Cause.** It called the original, heard that its id was removed, and took that as meant for itself.

**Fix.** A node that runs at other addresses than its folder records waits for a command. So a removed node whose config has been changed too no longer exits by itself.

**Test.** `a_drill_starts_the_copy_of_a_node_that_has_since_been_removed`.
