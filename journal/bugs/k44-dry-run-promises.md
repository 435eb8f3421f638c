# A takeover's dry run said "nothing is lost", and writes were lost

Rank 1. Fixed.

The dry run said that nothing was lost unless a disk had been replaced. All 64 partitions then lost an acknowledged write, once because a
survivor's log was damaged, and once because the other site had gone on meanwhile.

**Found by** an independent tester of the control plane, a model.

**Cause.** The plan took "this node has a Raft map" for "this node has its data". It had seen no copy. And the sentence's list of
exceptions lacked one: the missing nodes may have been forced to go on by themselves.

**Fix.** A takeover's dry run now only counts copies, and says when their writes may be lost. With a leader, which has seen the copies'
positions, the sentence stays, and names the second exception. That one can be fixed only in words: the survivors' disks are the same
whether or not the other side went on. The same review found that a learner counted as a surviving copy, although a takeover drops
learners. Such a partition is now listed as losing all its keys.

We did not put the survivors' damaged partitions into the plan. It would bring back the reassuring line for one cause of three.

**Cost.** After a power cut, the operator must judge the disks without that line.

**Test.** `a_takeover_promises_nothing_of_copies_that_it_has_not_seen` in `tests/identity/forcing.rs`. Two tests of
`tests/identity/lost_site.rs` pinned the old sentence, and now pin the new one. The learner's case has no test.
