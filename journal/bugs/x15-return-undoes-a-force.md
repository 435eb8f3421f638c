# Nodes that returned just after `force-election` undid it

Rank 2. Fixed.

**Found by** a tester, a model. Three nodes of twelve started 2 s after the command. A minute later all were up, and their partitions still had no active.

**Cause.** A registration raises the epoch, and a force held for one epoch. The empty copies that it had added then counted as lost.

**Fix.** When a node that was not alive registers, an undecided force moves on to the new epoch. The operator had agreed to go on without that node, so its return loses nothing more.
This changes how a command is applied to the map, and so begins at cluster version 2. Until then the operator must run the command again, which has a test too. The restart of a survivor [still ends the force](../force-then-restart.md).

**Test.** `nodes_that_return_do_not_undo_a_forced_election`, in `crates/cluster/tests/cluster/elections.rs`.
