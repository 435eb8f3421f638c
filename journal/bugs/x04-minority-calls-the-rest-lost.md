# Three nodes of nine called the others lost, and sold again

Rank 1. Fixed.

**Found by** a tester of elections, a model. Three of the five voters were cut off, and the other six nodes were recovered without them. After `rebuild_delay` the three sold 19 of 19 seats again.

**Cause.** The three had a Raft leader. It marked the six as lost, lost members do not count, and three of three are most members.

**Fix.** The controller marks a member as lost only while it hears most of those that count. Otherwise that takes `force-election` or `recover`.

**Cost.** When half of the members or more are dead, the cluster no longer goes on by itself after `rebuild_delay`, and rebuilds nothing. `status` gives the command.

**Test.** `only_most_members_can_call_another_lost`, in `crates/cluster/tests/cluster/members.rs`.
