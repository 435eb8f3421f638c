# A standby site

## The problem

A seller with two data centres had only a cold restore: hours of copying, and no way to know what was lost. Stretching one cluster over both does not help, since a majority needs a third site, and every write would cross the link.

The hard part is not copying. Two sites must never both sell, through any interruption of the command that swaps them, and with maps that lag and logs that a forced election can take back.

## One number decides who sells

The map counts **turns**, and only the even ones sell. An active logs a new turn before anything else, and goes by the later of its log's and its map's.

| Option | Why not |
|---|---|
| Only the map says | A node's map lags, so nobody could say where a partition's sales ended. |
| Only the log says | A forced election or a bad block loses the record, and the partition would sell. |
| The command writes "closed" and "open" records ([the design on paper](formats-of-0.8.0.md#the-standby)) | A late record needs a rule of its own, and a command that is killed leaves half the partitions open. |
| **Chosen:** each partition follows the map by itself | The command changes only maps, each by compare-and-set, and reads the partitions. A lost record is simply logged again. |

A switchover was then a two-phase commit whose decision is one entry in the standby's map. [The source now consents first](which-site-sells.md).
The source reopens only after a *committed* change of that map, even an empty one, since any read of a map can be old.

The record of a turn has the last change before it. That one seqno does three jobs: the standby must reach it, the list of lost writes ends at it, and a former source that had nothing past its standby's place follows back with no copy.
So nothing tells a planned return from a forced one. Each partition decides.

## Applying changes

| Option | Why not |
|---|---|
| Log the source's changes as they are | Their deadlines are in another cluster's time, and a field's is inside a subkey. Observers get no notes, so sizes would be guesses. |
| `BULKSET`, as `restore` does | It replaces whole keys, so one new field would send a whole hash. |
| **Chosen:** the follower decodes effects, and the active applies a batch of them as one transaction | It reads each key that it replaces, as the source did. In return sizes, counts and databases need no code. |

A snapshot can be larger than any change. Applying it in pieces leaves a state that the source never had if the follower dies, and that is just when the source tends to die too.
Refusing to promote then would fail in the one case that a standby is for. So the pieces are first stored in a hidden key, the **parcel**, and the partition applies them from there, with or without a follower.
It writes a large snapshot's bytes twice. That was not measured by itself.

Two followers need no lock. A write names the place that it continues, and each entry has its seqno, so a partition skips what it has. A lease would halve the load, but stall the standby whenever its holder froze.

## Deadlines

Converting through Unix time ends holds early by however far the standby's wall clocks lead, and nothing checks clocks across sites. So the follower measures: it reads the source's cluster time, and then the standby's. The difference can only be too large, by about half a round trip.
The source's time can be set back, so a measurement holds only for changes that arrived before it. That adds a round trip to each batch. Smoothing over several measurements would save it, and miss a step smaller than the round trip.

## Lag

Three times a second the follower reads every source partition's newest seqno. Once the standby has those, it has all that was acknowledged before the question. The figure is an upper bound, by up to 0.3 s and a round trip.
Nodes keep it in memory and let it grow, so a dead follower raises the alert. In the map it would cost a Raft entry, and a new map for every gateway, each second.

## Long absences

Tombstones lasted 30 to 60 s, so any longer cut would have copied everything, and the list of lost writes would have lacked deletions. A source with a standby now keeps them until their weight or a lack of memory ends them.

A copy remembers 64 branches. Remembering more only moves the limit, and every checkpoint carries the list. So a follower that is further behind treats it as a forced election: it warns, and takes the partition whole.
It is one line in the follower, and works against older nodes. The cost is that a cluster which went back to old folders, and then held 64 elections, gets a warning where it got an error. A backup keeps its earlier moments, and `tail` has printed its lines.

**Wrong guess:** that a standby could do the same (`377b82f0`). It has no earlier moments, so it dropped the writes that only it had. It now stops, and goes on with `--accept-data-loss`.
No proof can spare the operator that. A source that forgot the standby's branch, and one that never had it, hold the same 64 branches. A token that the follower leaves in the source's map would only cover the writes before the last token.

## Gateways

A gateway dials every seed that is not of its own cluster once a second, and moves to a site of a later generation.
**Wrong guess:** that it could go on resending to the stopped site, and treat the refusals as "not applied". Some resend was always in flight at the move, and the other site cannot say what became of it, so clients got `AMBIGUOUS`. It now sends nothing to a site that has stopped.

## Other wrong guesses

| We had thought | But |
|---|---|
| A `READONLY STALE` read reaches a table as stale. | At the active it does not, so the standby refused it. |
| A promotion outranks its source by adding 1 to the generation. | The source may itself have been promoted out of a stuck switchover. The command then fenced nothing, and said that nothing was sold there. Found by reading. It now asks. |
| A failed comparison shows a difference. | On a busy machine one pass took all of the test's patience, and two mutations were "caught" by a hold that ended meanwhile. |

## Tests

`tests/standby` uses real processes. In the seeded test, buyers append numbered orders at both sites in turn, so two sites that both sold would tell one place twice. Another client writes every type. Nodes have 8 MiB for 12 MB of keys.
A fault strikes after a step that the seed picks: the command is killed or frozen, the follower or a node or a whole site is killed, a site is frozen, or a rival cancels. Both sides are then compared through clients' commands.
A frozen site stands in for a cut link. No test drops packets between the sites. [A simulator](which-site-sells.md) runs the commands.

| Run, with a debug build on a busy machine | Result |
|---|---|
| Seed 22, 100 switchovers | 174,226 acknowledged orders. None was lost or told twice, and the sides were equal after each round. The longest gap was 0.2 s with no fault, and 3.8 s with one. |
| Seed 1 | It failed after 66, with no wrong answer. A frozen command woke after another had switched, and did not end within 60 s. By reading, it was waiting for a standby that now sold, and it now stops at once. The seed has since passed all 100. |
| 13 mutations | All are noticed, four by the seeded test. That misses a switchover which does not wait for the last writes, since its follower is too quick. A test with a paused follower notices it. |

## Speed

`scripts/far-standby BINARY --duration 30`, in turn with `--alone`, on one quiet 32-core machine: two clusters of 4 nodes and 2,048 partitions with their files in memory, and the on-sale at 300,000 writes/s.
Relays add 60 ms to each round trip. They lose nothing and have no TCP window, so a real link is harder.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The lag that is shown: median, and worst (s) | 0.42, 0.86 | 0.40, 0.71 | 0.41, 0.89 |
| A switchover's pause under that load, as the command times it (s) | 1.3 | 1.3 | 1.4 |
| The follower's cores | 0.46 | 0.48 | 0.47 |
| The source's p50 alone, and followed (ms) | 6.3, 5.7 | 6.2, 5.8 | 4.7, 6.2 |
| Its p99 alone, and followed (ms) | 24.5, 30.5 | 12.3, 16.1 | 8.6, 12.7 |

The lag's floor is the link's 30 ms and two commits. Most of the rest is waiting by design: 25 ms at the source, 50 ms for a batch, 60 ms for the clocks, and up to 300 ms for the next question.

**The aim that the source's p99 rises by at most a tenth was missed:** it rose by 25 to 47% in each pair. The runs alone differ among themselves by more than that, and the standby shared the host, so the cause is not known.
The source's own new costs are the observer's streams, about 7,000 reads a second for the lag, and its kept deletions. They were not timed apart.

## What stands in the way now

- After a forced promotion, nothing stops the old source until somebody reaches it. A lease would, but the source would then wait for its standby.
- Lost writes are listed as net results once the old source no longer has them in memory.
- A partition that had one lost write, or one expiry, is copied whole when it follows back.
- One partition of the standby without an active holds up the whole batch.
- Both sites need the same number of partitions, since a place is a seqno in one log.
