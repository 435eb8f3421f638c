# The control plane under simulation

## The problem

The Raft hosting was the largest piece of safety code outside the simulator. Its socket tests each play one story, and the model
of F5 has no changes of voters, no admission and no openraft. We wanted the real code under random faults, at about 50 ms a seed.

## The library

| Option | Verdict |
|---|---|
| turmoil 0.7.2 | Measured. It steps every host at every tick: six hosts that only sleep took 170 ms for 20 simulated seconds, or 49 ms with 5 ms ticks. A dial across a cut is refused at once, which our code takes for a death. A connection that lost bytes in a one-way cut had not recovered 30 s after the repair. It cannot pause a host. |
| madsim | Not built. It takes tokio's place in every dependency, under a compiler flag, so it would be a second build that `cargo test` does not run. |
| A step-driven Raft library | Not built. It is a rewrite of the code that was to be tested. |
| tokio's paused clock, with a small network of our own | Chosen. Time jumps to the next timer: the same six sleepers take 0.3 ms. |

The control plane reaches threads, sockets and its file through the traits in `host.rs`. Pausing or killing a process holds or
drops the tasks that it spawned there. Moving the hosting to `crates/control` also left `node` with no tokio or openraft.

tokio picks among the branches of `select!` at random, and takes a seed only under `--cfg tokio_unstable`, which would have
applied to the server too. Its own seed comes from `getrandom` and a counter for the whole process. So each seed runs in a child
process that defines `getrandom`. That costs about 6 ms of system time, and makes `rand` and the hash maps repeat as well.

## What it found

| Fault | Seen in | Fix |
|---|---|---|
| **A committed entry was lost.** openraft changes one voter with no joint phase, since the old and new majorities share a member. That member's disk went back. Its recovery asked only the voters of an uncommitted new membership, and it elected a leader that lacked the entries. | 1 of 15,000 seeds | Voters always change through a joint membership. |
| **A committed entry was lost.** A copy at a new address finished its recovery while the original was cut off. Some peers then talked to each, and both voted. | 1 of 5,200 | No peer answers its recovery while the old address may still have a process. It is demoted, and registers as a non-voter. |
| A copy took the name of a paused node. A peer that had never learned the node's address admitted it, and relayed its registration. | 1 of 30,000 | The leader probes the old address itself. |
| No leader, for good. A leader logged its own removal and restarted, so it ran no Raft. Its log was the newest, so the others' recoveries allowed no vote. | 1 of 3,600 | It runs Raft until it knows that the removal is committed. |
| Replacing a node of two left one voter until the new one ran. Emptying that voter ended the group. | 1 of 3,600 | A change never leaves fewer than two. |
| A founding could not be repeated. Its leader sent the first entry before syncing it, and lost power. A peer that had heard of it then told every `found` that the cluster existed. | 1 of 250,000 | That one entry is synced before anyone can see it. |

The rates are those of the search that first met each one, and the mix of faults changed between searches.

## What remains

- **A founding can split**, in 48 of 350,000 seeds. Its id is made from the founders' runs, so two attempts around a restart have
  different ones, and a leader under each can log an entry before it hears of the other. They refuse each other, so nothing
  is lost, and the operator empties a cluster that is still new. An id kept on the blank disks would be the same in both, but
  also in a second founding from an image of those disks. Agreeing on it properly is Paxos before Raft.
- **A moved node votes after 30 s with no leader**, even if its old address is out of reach. Otherwise two voters, one of them
  moved off a dead machine, would wait for ever. If the original is only cut off, both can then vote.
- **A whole cluster cannot move once all its founders have been removed**, since its nodes find each other through a founder. The simulator does not try.
- **An original that starts again** at its old address, after its copy found that address free and before the copy has
  registered, is not held back. That is reasoned: no seed has shown harm from it.

## Wrong guesses

- We took joint consensus for granted, since the code handled joint memberships and the guard was written for them.
- [identity.md](identity.md) said that two processes could vote under one id only for a moment. It lasted as long as the copy could not register.
- Most of the first failures were the simulated operator's. It moved every node at once with no new configs, took a deposed leader
  for a finished takeover, and expected a node to leave while its partitions waited for `force-election`.
- Admitting every process without asking whether its name is free was noticed only at seed 8,850, because the leader's probe
  and the held recovery now stand behind that check. It is not among the mutations.
- Leaving out F5's promise, or the abandoning of a ballot, passed 10,000 seeds. The model finds both, so those mutations name its tests.

## After the operator's word

The list under "What remains" is from before [the timers went](operators-word.md). None of it still holds.

Three excuses went: disks now forget after a takeover, the lost side may take over too, and a cluster with no founder left moves. The new searches found that a sole survivor's
replacement by one node hung, which is now refused, and that a node which registered during a takeover stopped as superseded. At first the simulated operator gave the word to
any node that asked, so a needless request would have passed; a reviewer, a model, noticed.

Not shown at that time:
- Each copy reports the present epoch as its branch, so the rule for [two old disks](bugs/k48-two-old-disks.md) never applies here.
- A site is lost only once the map is on every disk, and cuts hold bytes back but lose none.
- With no other founder left, no node both moves and forgets. Two seeds did, and nobody knew where the others were.
- One seed in 50,000 of a debug build tripped an assertion of openraft, `leader.vote >= state.vote`, on a leader that was cut off just after its election. It seems to have begun
  another election while it still led. Release builds do not check that. It was not traced.
- The last long search, of seeds 3,000 to 44,999, had 9 failures. Eight pass after [one more fix](bugs/k46-twin-votes.md) and a correction of the operator, and seed 21608 does not. Only seeds
  0 to 2,999 were run again.

## Lossy cuts and real epochs

That list has since been worked off.

| Gap | Now |
|---|---|
| Copies were always in step | Each disk keeps its copies' branch epochs, which can go back, on most disks at once too. An election behind a committed epoch fails the seed, and so does a partition that stays unhealthy. |
| Cuts lost nothing | Half of them lose packets. A one-way cut then stalls the other direction too, and a closed connection delivers up to 12 s late, or never ends. |
| A site was lost only once every disk had the map, and was always killed | It is lost at any time, and may be only cut off. |
| A split founding was excused | It [is fixed](bugs/k60-split-founding-and-late-map.md), and the founding's storms have more kills. |
| No twin, and no node that both moved and forgot, with one founder left | Both run. No node can find such a one, so the operator does what the manual says, and adds the present nodes to its config. |
| openraft's assertion, and seed 21608 | [Both](bugs/new-leader-meets-its-own-name.md) are [traced](bugs/new-needless-request-for-the-word.md). |

The searches found two faults in the product: [a recovery that stopped asking](bugs/new-recovery-stops-asking.md), and [a survivor that followed the lost side](bugs/new-survivor-follows-lost-side.md).
The other failures were the simulated operator's. It did not force elections that rightly waited, did not tell a lost node where its cluster was, and let a partition's only copy forget.
Mutations of the rivals' rule and of the rule for old disks each failed at least 5 of 600 seeds.

| Build (release, with debug assertions) | Seeds | Failed |
|---|---|---|
| Before the survivor's fix | 0 to 79,999 | 3: that fault, and the operator twice |
| With every fix of the product | 0 to 29,999 | 1: the operator |
| With the operator corrected | 0 to 2,999 | 0 |
| `0d9088e` | 0 to 99,999 | 3: seeds 34503, 75348 and 80613 |

Four cores ran 30 to 60 seeds a second.

The last three failures were the simulated operator's. In each, a sole survivor added a node, and a takeover cancelled the move of a partition's second copy. The operator called the cluster healthy while the
new move was still queued (75348) or not yet planned (34503, 80613), and the next storm took the only copy back to an old disk. The partition then rightly waited. The operator had looked only for moves that were running,
where `status` counts the copies. It now counts them too, so a missing copy that is not rebuilt within 30 s fails a seed, which it did not before.

The simulator delivers an operator's commands late, but does not check their order. The tests in `crates/control/src/tests/late.rs` do.

## The search on 0.4.0

On `69726dd`, 3 of seeds 0 to 99,999 failed. In each the cluster did not become healthy, and no check of safety failed. Both causes were in the product. The first is fixed, and the second is open.

| Seeds | What happened | Cause |
|---|---|---|
| 16892, 99798 | A cluster of two added a node and removed it at once. The removal never ended. | [The moves to the node stayed queued](bugs/new-withdrawn-node-cannot-leave.md), and gave it copies. |
| 73236 | A disk was emptied 0.35 s after the founding. A partition waited for `force-election`. | [A copy that was never filled counts as lost](bugs/new-unfilled-copy-counts-as-lost.md). |

We first thought that an earlier removal had lowered the number of nodes that must stay. The maps show none under way, and the controller's model needs none.

We later replayed all three on `69726dd`, and again with only the fix of `627e59f` added. The first two then passed, and 73236 still waited. That wait is safe, and has nothing to do with identity, so lineages do not end it.
The simulator does not excuse it, and a long search can meet it again.

## Lineages

The port to [lineages](lineages.md) was written from the five rules, while the product's code was being written by another developer (a model).

The old checks knew which cluster a machine belonged to, because each story told them. Now the simulator records only what the operators ordered, and holds every node to that.
It also listens to the connections, since a vote from a wrong address seldom shows in a map. With the check of addresses broken on purpose, seed 2 fails.

### What it found

| Fault | Seen in | Fix |
|---|---|---|
| **Two logs in one lineage.** A sole founder's folder was copied before its first map. With no map, the copy did not know that it had moved, and led. | 3 of the first 1,500 seeds | Until there is a map, the addresses in the Raft log count. |
| A blank node at a new address advised only `move`, which needs a leader, when there could be none. | 3 of 1,500 | It names `recover` too. |
| **A healthy node stopped as superseded.** A peer's dead process introduced itself late, and the dialer took its own verdict on that peer for the peer's verdict on itself. | 1 of 7,450 | Only the peer's verdict stops it. |
| Two runs of `recover --copy` shared a survivor, and both lineages began. | 3 of about 29,000 | A copy also refuses a node that another run has prepared with others. |
| **[Two processes behind one name both voted.](bugs/new-displaced-process-votes.md)** | 1 of about 20,000 | A displaced process is called back. |
| A partition's election never ended. A node was recovered after it had registered and before it served. It registered again, and numbered its heartbeats anew, so the leader dropped its reports. | 1 of 100,000 | The numbers go on. |

One more came from reading, since no seed has an upgrade: replacing a drill from before the upgrade would have fenced the real cluster, which had the same founding id.

### The long search

Seeds 0 to 99,999 ran on the change of `0cd6c0f`, before that was rebased over a small change to the cluster's clock. Two failed, and no check of safety did.

| Seed | Cause | Now |
|---|---|---|
| 58822 | The heartbeats' numbers | It passes with the fix of `168bf33`. On that commit, only seeds 0 to 2,999 were run again, and passed. |
| 63874 | A founder was killed before its copy was filled, and another's disk was then emptied | [Still open](bugs/new-unfilled-copy-counts-as-lost.md), as was seed 73236 of 0.4.0 |

The build was release, with `--config profile.release.debug-assertions=true --config profile.release.package.validit.debug-assertions=false`, and without link-time optimization.
Five cores of a busy machine ran 70 to 75 seeds a second, against 40 to 48 with `validit`'s checks.

### Mutations

Three of the first 26 survived 1,200 seeds. Each showed a gap in the simulator, and now fails within 25 seeds.

| Mutation | Why it survived | Now |
|---|---|---|
| Another application is admitted | The stranger ran at a new address, and that alone now gets it refused. | It runs at the node's own address. |
| A founding does not wait for every founder | No check asked for the refusal itself. | Some seeds try without one founder. |
| A recovery does not replace the unfinished one before it | The check allowed that list, and did not require it. | It requires it. |

### Wrong guesses

- We dropped the story of a superseded process, since a twin can no longer take a name without `move`. A reviewer (a model) noticed that a new machine behind the same name still can. The story that we added for it found the worst fault above.
- Most failed seeds were again the simulated operator's. It did not leave a node out when `recover` said so, and did not force elections after a partial drill.
- We expected to make seeds cheaper by profiling. In a release build no function took over 6% of the time. With debug assertions, openraft's checks of its own state through the `validit` crate took at least 12%.
  So the long search turns off only those. It keeps the other assertions, one of which found the two processes that voted.

## In detail

This describes commit `121f299e`.

### What a seed does

It founds a cluster of 1 to 6 nodes, in one seed of four amid faults. Then come up to two storms, and in about one seed of three, a disaster.
In one seed of twenty, a new machine takes over a running node's host name instead, and the old process must stop.
In four more, one peer goes on resolving the name to the old machine, amid cuts.

Seeds from 2,000,000,000 on put the nodes in three regions, up to 300 ms apart. Nothing may change while all is well, and the leader's region must be replaced within 1 s and four round trips.
Seeds from 3,000,000,000 on instead reboot five copies, one of them with a very slow disk. No election may go ahead before that node has registered.
Seeds from 1,000,000,000 on found 5 to 7 nodes with three or five copies, and may change that number as a storm begins. Once a cluster with five has healed,
two of its nodes are killed or paused, or all lose power and one stays off. The rest must elect and commit by themselves.
Seeds from 4,000,000,000 on move two nodes of three, and run the third's old disk with their snapshots. Back in its cluster, it must be fenced if it has served, and otherwise catch up.

#### Storms

A storm is up to 16 faults in quick succession. When it ends, every cut is mended and every node is started.

| Of | Faults |
|---|---|
| Processes | Kill, also of all, and just after a write; power loss, which peers do not notice; clean stop; pause |
| Boot records | Even seeds set `trust_boot_record`. In the others, a record may be reverted with its disk. In half of the storms a restart keeps its record, even beside an old disk. In some stories all are killed and a bare majority of the voters restarts. Without the setting it must first wait for `vouch`. It must then commit, unless one of them has gone back, has run elsewhere, or died before it had caught up. One may die up to 2 s early. If it has lost its vote by then, they must wait for the missing voter. |
| The network | Cuts of one direction, a pair, a node, or many pairs; a split in two; resets; late packets. Half of the cuts lose packets, and a closed connection then delivers up to 12 s late, or never ends. |
| Disks | Slow; blank or old, at most one in a storm; old copies of the partitions on most of them. An old disk may be from before a move or a recovery. In one story two of five voters go back in a power loss, and the third that had their entries starts late. |
| Addresses | A node starts at a new address, and `move` comes at once or after the storm. |
| Second processes | A *twin* of a node at another address, while the first runs, is paused or is cut off, with or without a `move`; a *clone*, whose config is unchanged; another application at the node's own address |
| Operators | Adding and removing nodes, cancelling that, `found` again, and enough entries to compact the log |

#### Disasters

In each of these, two lineages of the cluster exist at once.

| Disaster | What happens | Variations |
|---|---|---|
| A second founding | All the founders are emptied out of the others' reach, and founded again. | |
| A drill | Copies of the folders start at new addresses, in reach of the real nodes. `recover --copy` comes up to 6 s later. | Only some folders are copied. Some or all real nodes are stopped. A storm hits the drill. Real nodes start on the drill's folders by mistake. |
| A whole move | The folders go to new machines for `recover --replace`. The old machines then come in reach. | They were never stopped. Only one of them is in reach. Two of three restart in reach, and must be fenced before they serve. |
| A lost site | Half of the voters or more are lost. The rest run `recover --replace`, and the lost ones return. | They were only cut off. They return for a moment during the command. They were recovered too, and that recovery was abandoned, or named under `--replace`, or neither. |

The first run of a `recover` may die before any of its requests, or lose a survivor to a crash. It may also race a second operator, who may name fewer nodes.
A recovered cluster may meet three more storms, in which it grows and a disk goes back.

#### The operator

After each storm or disaster, the simulated operator does only what the [manual](../docs/operations.md) says.

| Sees | Does |
|---|---|
| A node runs at an address that the map does not have | `move` |
| Two processes of one node | Stops one. If a process has served and its node has been moved, it must stop by itself first. |
| No leader for 5 s, and a node asks for `recover --replace` | Runs it with every member, but only if a node has left its address or was the only voter. Otherwise the seed fails. |
| `recover` fails | Runs it again. If told to, it leaves a node out, or names the lineages of the earlier runs. In a drill it never names the real cluster. |
| A member's folder missed a recovery | Empties it. If its lineage was replaced, the node must be fenced first. |
| A partition waits for lost copies | `force-election`, but only after most disks have gone back, or after a recovery |

### What is checked

The simulator keeps its own record of the operators' commands. It compares that with the maps, registrations and standings that each node is shown,
with the messages that each sends, and with its disk. The rules are those of the [architecture](../docs/architecture.md).

| Rule | Check |
|---|---|
| One lineage has one log (F2, F5, N3) | In a lineage, a map version has one content, and nothing goes backwards between versions. A registration or a commit gives a map newer than any shown before it was asked for. No incarnation is given twice. No node answers another lineage's request for a vote or for entries. |
| Only a command makes a lineage (N1) | Blank nodes make no map. `found` founds nothing once there is one, or without every founder. A blank clone or stranger stays blank. |
| Only a command changes an address (N2) | No process sends a Raft message or registers at an address that no command gave to its lineage. No node is moved while it is alive or has a vote. |
| `recover` states its intent (N3) | A lineage replaces what was named, what that had replaced, and the unfinished runs before it. It begins only after every survivor's disk has it. Of two that share a survivor, one replaces the other. |
| Replaced and conflicting lineages are fenced (N3) | All their nodes are fenced within 30 s of a meeting, and still after a restart. A fenced or prepared node sends no Raft message. No other node is ever fenced, so a copy never fences its original. |
| Elections (F4) | No copy is elected that is behind an epoch which the map knows to be committed, unless that was forced. |
| Liveness | No process stops without a reason. Within 30 s of a storm's end, every member is up and has the newest map and the right voters, leavers are gone, an entry commits, and every partition is healthy. |

### What it leaves out

- TLS, name lookups and the Raft file's framing do not run here. `crates/control/src/host.rs` is the boundary.
- The plan of `recover` and each node's steps are the real code. The command that calls them in turn is the simulator's own. It does not look for omitted members that still answer.
- No folder comes from an earlier release.
- A copy of a partition is only the epoch of its last branch, and catches up at once. While a given-up node is a member, partitions must serve, but need not be healthy.
- Clocks keep their rate.
- Two parts of F5 need longer chains of faults than a search meets: promising the highest ballot, and dropping a dead run's
  acknowledgement. An exhaustive model checks those (`cargo test -p braidstream-control model`).
- Three cases that no node can detect are not tried: a clone of a sole founder, a drill at identical addresses in another network, and an old site that no survivor ever reaches.
