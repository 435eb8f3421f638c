# After a takeover, the old log could win the new era's term

Rank 1. Fixed by lineages.

In 0.5.0, a takeover that reached only some of its survivors, while a given-up voter still ran, could leave the old Raft group in charge. The survivor that had
the takeover then acknowledged that group's entries without storing them. So a change of the map could commit on one disk, and two maps were in use at once.

**Found by** a developer (a model), as openraft's debug assertion in `has_log_id`, once in about 100 runs of a test [on a stalled machine](new-tests-on-a-stalled-machine.md).
Another traced it, and wrote a test that provokes it. We did not try to lose a client's write by it.

## Cause

A takeover installed a snapshot whose term and index were both 10^12. The idea was that Raft itself would prefer it to anything that the old group could reach.
That holds for the index, but not for the term: a node takes the highest term that it hears of, in one step. And Raft compares two logs by their last terms first.

Take the voters S, L and G. The takeover names S and L as survivors, and gives up G. Only S has installed it so far.

1. L calls S, and the reply carries term 10^12. S admits L, since L is a survivor.
2. L still has the old log, in which G is a voter. It campaigns in term 10^12 + 1, and G's vote elects it.
3. L's next entry has term 10^12 + 1 and index 6. To Raft, that is newer than the snapshot.
4. L sends that entry to S. Its index is below S's committed index, so S takes it for one that it has. A debug build asserts here. A release build acknowledges it.
5. G is killed. L goes on committing, with S's acknowledgements.

The test stopped S and G from campaigning, in place of the stalls. It is `a_survivor_acknowledges_no_entry_of_the_lost_side` in `086d243`.

| Build | Outcome |
|---|---|
| Debug | The assertion in `has_log_id` |
| Debug, with openraft's assertions off | Another debug check, in the `validit` crate: the committed entry is past the last |
| Release | An entry commits with G dead, and only L has it |

## A second fault in the same place

`voter::install` took `Ok` from openraft's `install_full_snapshot` for success. But openraft also answers `Ok` when it ignores the snapshot, because the node has voted
in a later term or has committed a "newer" entry. A survivor that had already voted for a quicker survivor thus confirmed a takeover that it did not have, and stayed in L's position.
`086d243` made it install under a higher ballot and check the result. Its test failed without that.

## Options

| Option | Judgement |
|---|---|
| Check the response of the install | Done first. It closes one way into step 1, but a survivor that the command has not reached yet is in the same position. |
| Refuse a peer of another era in the handshake | Not built. Open connections outlast a takeover, and two takeovers of one cluster have the same era. |
| Give the new log its own id, and never let two logs exchange a message | Chosen: these are [lineages](../lineages.md). |

## Why the cause is gone

- Nothing is installed into a running Raft. A survivor stops its Raft instance and connections, rewrites its file in one step, and starts new ones. `voter::install` is deleted.
- Every survivor leaves the old lineage before any begins the new one. So no node is a voter of both groups.
- Nodes of different lineages do not admit each other, so no term passes between them.

**Tests.** `a_node_that_missed_the_recovery_never_learns_its_term` in `crates/control/src/tests/lineages.rs` has an old voter call a survivor, as in step 1. The [simulator](../../docs/testing.md#the-control-planes-simulator) brings the lost nodes
back in the middle of a `recover`, and fails a seed if any vote or entry passes between two lineages.

## Wrong guesses

- The first guess, that a node with the old log learned the new term and won an election, was right. But it was filed as a flaky test of rank 3.
- The simulator's 100,000 seeds were taken to cover this. They could not: it kept the lost nodes cut off from every survivor until a takeover had succeeded.
