# Raft voters that forget (rule F5)

## The problem

A voter can come back with an empty disk or an old copy of it, and cannot tell. Raft assumes that
this never happens, and openraft has no guard. With the guard switched off, the socket tests in
`crates/control/src/tests/forgetting.rs` elect a leader that lacks a committed entry, with three
voters and with five.

## The rule

It is in `crates/control/src/guard`, and assumes that one disk at a time has forgotten.

**The recovery.** Every start is treated as forgetful. The voter takes no part until the voters it
has not heard, itself included, are no majority: 3 of the other 4, 2 of 3, 2 of 2, 1 of 1. It
promises the highest ballot heard. It votes, or campaigns, only for a log that is as new as that many
answers. The voters that count are those of the newest log heard. An answer from a blank disk counts
only once all the voters have answered.

**The tally.** A recovery misses a majority that is still forming. With five voters: the leader holds
R's acknowledgement; R forgets, and hears the three that lack the entry; one of them then
acknowledges, and the entry commits on two disks. So each reply names the runs that its sender has
answered, and the sender's own. A leader or candidate that meets an unknown run drops the replies to
its earlier requests. If it has already counted one toward an open majority, it gives up its ballot,
because openraft cannot take a reply back. That costs one election.

A first start is the same case. Every node derives the first log entry from its config, so there is
no bootstrap step, though a blank group [waits for an operator](identity.md).

## Options (reasoned, not built)

| Option | Why not |
|---|---|
| A new Raft id after each start | A whole-cluster restart leaves no voter to admit the new ids. |
| Vote only after a leader has caught the node up, or all voters have answered | Safe without a tally, but four of five voters could not restart without the fifth. |
| Ordered incarnation numbers in each reply | The order must survive a forgetful disk, and each witness must sync what it learns. Random ids need neither. |
| A new term at every restart | The voter cannot know the term of a candidate that it has not heard. |

## The model

`cargo test -p braidstream-control model` runs stateright on the real `Recovery` and `Tally` inside
a small Raft. It checks that later leaders hold every committed entry and that no ballot is won
twice. In openraft a ballot is a term and a candidate, so it is the ballot that has one leader.

| Voters | Campaigns | Besides one forgetful restart | States, none violating |
|---|---|---|---|
| 3 | 2 | any voter is the one that forgets | 64,215, 93,295 and 92,980 |
| 3 | 2 | both others restart | 2,123,579 |
| 4 | 2 | | 6,240,394 |
| 5 | 1 | the leader, the candidate or a follower forgets | 287,611, 190,639 and 792,727 |
| 5 | 1 | another voter restarts | 7,760,587 |
| 5 | 2 | no reply is held up | 51,789,718 |

The larger searches run with `-- --ignored`. The quick ones also leave out each of seven parts in
turn, and find a lost entry every time. The tally's four parts are shown with five voters.

The model has no changes of the voters, no unsynced entries and no late requests from a dead
process. Those are reasoned; the [simulator](control-simulation.md) has all three, and found a fault in the first.

## What it costs, and what went wrong

- With three voters and one dead, a restart of a second cannot be made safe. So the leader demotes a
  dead voter after 3 s, down to two voters. A restart within those 3 s waits for the dead
  node, [unless its process is known to be gone](bugs/k52-restart-after-a-death.md).
- A node at first registered while its recovery was still open. A test that cut off the leader straight
  afterwards got no new leader in 27 of 30 runs on busy cores. A voter now registers only when it can
  vote and has caught up.
- Keeping each voter's first answer looked safest. But that answer can name an unsynced entry, which
  a crash then drops, and two voters would wait for each other for ever. The lowest answer is kept.
- A sole voter has nobody to ask. If a cluster has grown from one node and that founder is restored, it
  listens for 500 ms for the others. If it is also cut off from all of them, it leads a second
  group. So the node now refuses to grow a cluster that has one founder ([identity](identity.md)).
