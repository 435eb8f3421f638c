# Lineages: the operator states a cluster's identity (rules N2 and N3)

## The problem

Data folders that start at new addresses may be a move, a drill or a recovery. Up to 0.5.0 the nodes guessed which, from the founders' addresses
in their configs, from 16 former addresses of each member, and from whether a client had written since a takeover.
Ten known issues came from those guesses. Two lost data, and two gave wrong answers. Each fix broke the opposite case: refusing
[a drill's folders](bugs/new-two-drill-folders.md) also refused [a cluster that had moved back](bugs/new-old-disk-holds-back-move-back.md).

A takeover had a second fault. It put a snapshot with a high term into a running Raft group, so the old log and the new one could exchange messages.
That [committed an entry on one disk](bugs/new-old-log-takes-the-new-term.md).

## The rules

1. **One lineage has one Raft log.** Only `found` and `recover` begin one, with a random id. Different lineages exchange no votes, entries or links.
2. **An address changes only by command.** A node whose config differs from the map does not vote, serve or redirect. `move` first waits until it has lost its vote.
3. **`recover` states its intent:** `--copy`, or `--replace` with the lineages to replace. Every survivor syncs the new lineage before any announces it.
4. **A replaced lineage is fenced.** Its nodes keep their data, refuse clients, answer `status` and tell their peers.
5. **Two lineages that replaced the same one fence each other,** until the operator recovers one of them and names both.

`crates/control/src/verdict` has the decisions as two pure functions of the two handshakes. [The commands](recover-command.md) have their own entry.

## Choices

Unless a row says otherwise, the options that lost were reasoned about and not built.

### How a running node changes its lineage

| Option | Verdict |
|---|---|
| Install a snapshot in the running Raft, as 0.5.0 did | Built, and last repaired in `086d243`. Every queued reply and retry would need the lineage that produced it, and three separate syncs could give the old log the new term. |
| Restart the process | The simplest. But it reloads all data, makes every copy unproven, and an embedding program may not expect it. |
| Restart only the control plane | Chosen. One atomic write replaces the Raft file, and a new Raft instance, feed and set of connections start from it. |

So a fenced node runs no Raft at all, and no flag has to be checked in the right places. A running survivor keeps its incarnation and its proven copies.
Its data path refuses clients and closes its links until it has a map of the new lineage.

### Who says where a node belongs

The first design let a node at an unrecorded address fetch the map from a leader. That deadlocks. Three restarted voters each need both others (F5),
so if one has a disk from before a move, there is no leader to fetch from. It also lets a drill's node pass commands to the real leader.

Each handshake therefore carries the members of the sender's newest map, and the newer of the two lists decides for both ends. A node keeps a newer list from any peer that admits it.
A misplaced node, or one that has not been added, gets no connection at all. This also replaced the three other ways in which addresses were passed around.

We first compared only control addresses. A cluster whose client ports had all changed would then elect a leader, and register nobody.
`recover` would refuse because of the leader, and `move` because nobody had been declared dead. So all three addresses count.

### A recovery that dies halfway

| Option | Verdict |
|---|---|
| A prepared node stays in its old lineage, and the preparation can be dropped | The old lineage may then go on for days, until one node that did begin returns with a stale map and higher epochs. |
| A prepared node leaves its old lineage for good | Chosen. It waits, and fences nobody. It begins when a peer of the new lineage calls it, or a later `recover` overwrites the preparation. |

A node remembers every lineage that it has prepared, and the next recovery replaces them all. The first draft kept only the last.
Two overlapping runs of `--copy` then left a drill that could go on only by replacing the real cluster.

### What fences a node

- A replacement is believed at second hand, so that the news spreads through the old site. A conflict is not: an old node that had once met an abandoned recovery would stop production, even after that recovery was wiped.
- The new leader calls the old addresses once a second, for good. Stopping once most were fenced would miss [a site restored from snapshots](bugs/new-old-site-from-snapshots.md).
  At first only a leader called, so a sole survivor that had restarted fenced nobody. One test run on a busy machine failed in a way that this explains, and 80 more did not repeat it. [Every member](upgrade-command.md#what-remains) now calls.
- A removed node is not believed, since its key is revoked. At first that left both sides selling if such a node was recovered. A test on real nodes showed it, and now the removed node's side fences itself.
- A node that is not where its own map has it is not believed either. A tester (a model) started the folders of an abandoned recovery as a drill, and they fenced production before any command had run.

The same tester found two ways past `recover`'s look at the old addresses. It ignored a running side that had already been recovered, so both sold a seat. And clones that kept their originals' addresses left nobody out, so it looked nowhere.
Both are now refused, and `tests/identity/fencing.rs` has a test of each.

### The upgrade

A drill that ran on 0.5.0 has the real cluster's founding id, and all clusters of 0.1.0 have the id 0. So the first leader after the upgrade commits a new id, before any node registers.

| Option | Verdict |
|---|---|
| Derive the id from the members' addresses | Disks differ in how old their maps are, so they would derive different ids. |
| Ask for `recover --replace` at every upgrade | Every node would have to be present, and every backup would start again from a snapshot. |
| Renew it in the same Raft log | Chosen. A folder from before is admitted only if its own map has it at its configured addresses, which a drill's folder does not. |

A recovery at first also replaced the id from before the upgrade. A review showed that recovering an old drill would then fence the real cluster, which shares that id. It is now replaced only if it is named.

A takeover of an earlier release stated no intent, so it replaces nothing. A node that it gave up is fenced if its folder has the old mark, or if a member at a recorded address says so. That fence does not spread.
The tester broke the first version twice: a forced drill's folder, brought back to a real address, fenced the real nodes, and after any later recovery the given-up nodes were no longer fenced.

### The Raft file

The map was stored by position, with JSON inside what had once been a boolean. These are the sizes and encoding times of a new map of 8 nodes, as the best of 9 runs in a test build on a busy machine.
A map that has been in use compresses less well, which was not measured.

| Encoding | 4,096 partitions | 16,384 partitions | A new field needs |
|---|---|---|---|
| postcard | 91 kB, 0.4 ms | 361 kB, 1.9 ms | A migration |
| MessagePack with names | 776 kB, 2.5 ms | 3,099 kB, 15 ms | A default |
| The same, with Zstandard (chosen) | 2 kB, 3.1 ms | 20 kB, 12 ms | A default |

A non-voter writes its map up to once a second, so the uncompressed form was too large. The old layout is frozen in `storage/format1.rs`, and today's types know nothing of it.

## Checks

- `verdict/tests.rs` builds 1,200 processes from ten lineages, every standing, and maps from before and after a move and a removal. It checks all 1.44 million pairs against the rules, stated as facts of that history.
- `tests/{lineages,moves,upgrade}.rs` in `crates/control` run real control planes. The last uses Raft files that 0.5.0 wrote, for a cluster and its drill.
- The [control simulator](../docs/testing.md#the-control-planes-simulator) runs the real planning and steps of `recover`, and `tests/identity` the commands.
- Seven real nodes of 0.5.0 were upgraded once as they were, and once after four of them had taken over. Both clusters came back healthy with the keys that they had, and the three given-up nodes were fenced.

`crates/control` had 21 modules in one import cycle, and now has no cycle. We had expected it to shrink, and it grew from 6,300 lines to 6,900 without its test files.
The reader of the old format is 440 of those, and the checks of a recovery and the restart are as long as the guesses that went.

## What it costs, and what remains

- A move needs a command, even for a cluster of one. A survivor that missed a recovery, or a disk from before one, must be emptied.
- An old site that no survivor can reach goes on selling. Only switching it off prevents that.
- `--replace` typed on an isolated copy fences the real cluster when they meet. Its data stays whole, and another `recover` brings it back.
- Folders that run at the addresses that they record are the cluster, as far as they can tell. So a drill at identical addresses in another network is not noticed. [Addresses that `move` has left are called](bugs/x11-snapshots-at-left-addresses.md).
- The lineage was only in the Raft file, [which lost data](bugs/x5-folder-without-its-raft-file.md).
- An old site that had finished removing a survivor fences the survivors when it returns. Sparing them if they have other members would let both sides sell while those members are down.
- At first, stale folders and machines of earlier releases could serve again. [The upgrade now takes a command](upgrade-command.md).
