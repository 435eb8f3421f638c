# While a replacement waits, three nodes have two Raft voters

Rank 2. Fixed.

`rebalance --add NEW --remove 2` waited for a new node behind a firewall. Node 2 had already lost its vote, so one death stopped a third of the partitions.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** A member stopped being a voter as soon as its removal was planned.

**Fix.** A live voter that is leaving keeps its vote while it has copies, if there would otherwise be fewer than three.

A tester of the voters (a model) found what that left: a leaver that restarted lost its vote for good, and a later death stopped 9 keys of 16, in 3 runs of 3.
Now any live leaver with copies makes up three, whether or not it votes at the time.

**Cost.** None.

**Test.** `one_of_three_voters_keeps_its_vote_until_its_replacement_counts` in `crates/cluster/tests/cluster/members.rs`.
