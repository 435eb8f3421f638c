# The formats of 0.8.0

**This began as a design on paper.** [The last table](#what-is-built) says which parts are built. Sizes are arithmetic, not measurements.
A second model read the first draft against the code, and [broke it in many places](#wrong-guesses). Nobody has reviewed the repairs, so give each of those cases a test.

## The problem

Three pieces of work each need more in a change, a run or a snapshot: cheap upkeep, the gateway, and the standby. Each format should change once, and 0.7.0 must upgrade one node at a time. So they are agreed here first.

Upkeep made 97% of the reads from disk in a sale whose holds outlived memory, about half to find overdue holds, and half to learn the size of a key that a change replaces.

## The rules

1. **Nothing new is written to a peer, or to a log, before the map's cluster version is 3.** Reading never depends on that version, since maps lag. A node's own runs may use the new layout at once, since the data folder becomes format 6 at its first start.
2. **An observer gets nothing new unless it asks.** The cluster version does not wait for observers.
3. **What is new is a hint, or can be forgotten whole.** A copy that lacks it reads a key, or refuses a request. It never deletes a sale, or applies a write twice. The one exception is a switchover's record, which the map has too.
4. **Each format gets one extension point**, so that the second and third piece of work add a kind and no version. An unknown kind is an error.

## A change, version 3

Version 3 keeps the header. The byte `0x0e` may follow it, and then the change's **notes** (bytes), and then its effects. Each note is a kind and bytes.
So a change with no note is a change of version 2, and 0.7.0 refuses one with notes, since it reads `0x0e` as an effect that it does not have. A change may have notes and no effect.

| Note | Says |
|---|---|
| Growth | How much the change adds to the size of the data. It took the place of each replaced key's size and deadline: see [sizes](sizes.md). |
| Rows | For each effect on a collection, what its rows now take, or "unknown" |
| Swept | At this seqno, no key or field had a deadline before that time. |
| Session | A [gateway's record](#gateways) |
| Position, switchover | See [the standby](#the-standby). |
| Databases | The partition may have [keys of databases](#databases) from now on. |

A hold's creation costs nothing more. Its sale, release or expiry costs 5 or 6 bytes, however many seats it has.

The effects keep their limit of 16 MiB. The notes may take 1 MiB more, so a record's limit becomes 17 MiB, in a frame of 18. Collections' sizes that do not fit are left out.

In runs and in chunks of version 3, a collection's head has the size of its rows, marked by 64 in its kind. One from before version 3 has none, and stays estimated until it is made anew. Digests leave it out.

| Option | Why not |
|---|---|
| A new header | Both of its free patterns are used, so it needs an escape byte on every change, and a second decoder. |
| A note before each effect, as the byte 6 is | It saves 4 bytes, but taking the notes out for an observer means decoding every change. |

## Expiry from disk

[expiry-from-lists](expiry-from-lists.md) has the options, and [storage.md](../docs/storage.md#formats) the bytes. What is built is simpler than the draft: there are no cancellations.

- A run lists its deadlines in blocks of type 5, which follow an index block. A block of type 6 describes them, and has a **second filter**, of the keys that may replace older runs' holds.
  Both are derived from the entries, so every writer of runs gets them. One that writes on top of other runs names those with `RunWriter::lay_over`, or expiry looks up each hold that it replaces.
- The footer is of type 7, and ends in tagged fields. They give the places of the blocks of types 3, 6 and 8, so a start takes none of those for data.
- A run of 0.7.0, or one whose index or directory is lost, is searched by its data blocks. A bad block of a list fails its copy, as any other does, but is no hole for `mend`.
- The **swept** note says that at some seqno nothing had a deadline before some time. That stays true, so nothing lowers it.

## A table's state

This is what a table has beside its keys, as tagged fields, with the seqno at which it holds.

| Field | If it is lost |
|---|---|
| The size of the data, and whether that is exact. A change of version 2 can make it a guess. | The scrubber counts it, and the table corrects itself by the difference at that seqno. |
| Each database's number of keys | The same |
| The swept time | It is 0. |
| Gateways' sessions | They are all forgotten. |
| A standby's position | That partition is copied again. |
| A switchover's record, and whether there are databases | They are also in the footer, and so in its duplicate and its outline. |

Every run has it whole, in blocks of type 8, and a merge takes its newest input's. **Only the newest run's counts.** If that is bad, an older one is never used.
A deferred change's notes are applied when it is deferred, so a fold's run has them. Notes up to the state's seqno are skipped later.

A snapshot of a table that has state is of version 3, and has it at the end of its last chunk. Any snapshot replaces the receiver's state whole, and one of version 2 empties it. `mend` empties it.
Digests leave all of it out, but for the switchover.

### Snapshots that are runs

The first chunk starts with `BSQ`, and has the state. Only whole snapshots are sent as runs.
The receiver of a partial one takes the size from the state, and so reads no key that it replaces. It does read the replaced **rows**, to learn which of them its own runs have.

## Gateways

**This part was replaced when it was built.** [The gateway](gateway.md) logs a fence, and resends no number.

A **session** is one gateway process's dealings with one partition. Its name is the gateway's random id and a count that the gateway raises for each attempt to open one. Records name it by the seqno of its opening.

| Record | Has |
|---|---|
| open | The name, and the epoch. It closes that gateway's earlier session, and is refused beside a later one. |
| close | Sessions |
| requests | The session; its floor; and for each request its number, and its reply unless that was too long to keep |

One record has the request that made the change, and that client's earlier, unanswered requests which logged nothing. If one of those replies is too long, the write waits until the gateway has it. For a hold a record takes about 20 bytes.

- A request or a record of an unknown session never opens one. The gateway answers all that it had sent in a lost session with `AMBIGUOUS`, and resends none of it in the next. So forgetting needs no clock.
- **A session is forgotten only whole.** At the bound, a copy may drop replies, but not their numbers.
- A session is void if it was opened before the map's `forced_epoch`. A gateway gives up all its sessions when the lineage changes.
- A request names the lineage and epoch that it was sent for, and runs in no other. Within an epoch the active also remembers the requests that logged nothing, in memory, until the floor passes them.

| Option | Why not |
|---|---|
| The gateway's id in every change, and no opening | 4 bytes more, and a partition that has forgotten a gateway cannot tell a delayed request from a new one. |
| Sessions as reserved keys | It needs no format, but doubles the keys that a write touches. |

The protocol between a gateway and a node is new, on the client port, and has a version of its own.

## Databases

**[What was built](databases.md) keeps the prefix, and treats followers otherwise.**

A key of database N is stored under 8 fixed, random bytes, of which the first is `0xff` and none is a brace, then `{N}`, then its name. The tag gives the database its fixed slot. So changes, runs, snapshots and backups carry it with no new format.
Its name's limit is 12 bytes shorter. Database 0 refuses names with those 8 bytes, and leaves them out of scans and events. Nodes refuse other databases before cluster version 3. `tail` shows the database as a field.

No effect deletes a range, so a large `FLUSHDB` takes several changes.

A database number in every entry would cost a flag that runs do not have, and a second sort key in every comparison.

## The standby

**This part was replaced when it was built.** [The standby](standby.md) has one note, which each partition logs by itself, and histories still have 64 branches.

Its position is a note on each change that it makes. The map has its source and its mode.

A switchover's record names the switch, and says that writes are closed or open again. While they are closed, nothing else is logged: no expiry, and no session.
The source's map says so first, and an active refuses writes if either does. So a forced election that loses the record opens nothing.

Histories may have over 64 branches at cluster version 3. Their encoding already has a count, and 0.7.0 reads any number.

## The wire, and backups

The replication protocol stays at 1: a peer skips link messages that it does not know. `0x41` is kept for a node's debt of upkeep.
At cluster version 3, an `offer` gains two last fields, which say what will be sent, and `0x43` and `0x44` let it [wait in a queue](short-absences.md).

An observer of 0.8.0 sends `0x42`, `takes_version`, with the number 3. It then gets the notes and the state, but for the swept time and the position. **No observer gets sessions**, whose replies hold values that were only read.
Any other observer gets version 2: changes with their notes cut out, a digest mark in place of one that has no effect, and heads without sizes. A partition that has databases refuses it, as `undecodable`.

A backup stores version 2 too, so its files do not change, and a restore brings back no switchover. Its envelope becomes version 3 with the first key of a database.
Observers are upgraded after the last node, as before.

## Wrong guesses

The first draft (`3f064636`) had these. Each was found by reading, and none was run.

| We had thought | But | Result |
|---|---|---|
| "No newer run" is plain. | A cursor outlives a merge of its run with the one that has the sale. The merged run is not newer. | A sale is deleted. |
| A run with a hole admits every key. | A salvaged run's filter has only the sound blocks' keys. | A sale is deleted, if the filter is asked directly. |
| The writer can flag the hashes that must be read. | It sees one deadline, and cannot tell a field's from the key's. | A hash is deleted for one overdue field. |
| A partial snapshot may simply be a run. | The receiver's memory would still have the old hold, above the sale. And a row's bit 3 is relative to the sender's runs, so a merge could drop a tombstone that hides a row. | A sale is deleted, and a deleted row returns. |
| Memory's search deals with what memory has. | The key can be evicted first, or its staged change aborted, after the cursor has passed. | A dead key stays. |
| The cursors give the swept time. | A staged `restore` can have an earlier deadline, and a fold applies nothing, so it lowers nothing. | A dead key stays. |
| Forgetting a session is always safe. | A fold would drop some of its records, and an older run's state lacks some. The session is then known, and a number is not. | A write applies twice. |
| The logged floor stops a delayed request. | A `SET NX` that fails logs no floor. Its first sending can reach its old node after the partition has gone back there, and succeed. | A refused hold is taken. |
| One copy may forget a session by itself. | The gateway opens another, and after a failover the old one is valid again. | A late write passes newer ones. |
| The active after a forced election closes all sessions. | It can die first. Seqnos are also used again after one, so they cannot name a session to a gateway. | A resend is run where the answer should be `AMBIGUOUS`. |
| Lists can lie anywhere in a run. | A start takes all between two index blocks for data, and `salvage` would make each list a gap. | Sound keys are given up. |
| The footer can list every block of a list. | The manifest has a copy of each footer. | 5 MB more in each write of the manifest |
| Observers can be upgraded first, and an old one loses nothing. | The manual says to upgrade them last, the version rises by itself, and others have written observers. One that stops later gets a snapshot. | Backups stop, and lose the moments between. |
| Observers get no sessions. | The records were in the changes. | Replies go to `tail` and into backups. |
| A change with no note is of version 2. | The head's size was in the effect. | 0.7.0 refuses it. |
| Notes fit. | Three kinds each had to be last, and a change of 16 MiB had no room for any. | |
| A standby's position is a key. | After a switchover, the old source would be sent that key over its own. | It goes on from a wrong position. |
| A switchover's record cannot be lost. | A forced election can lose any record. | Both sides sell. |

## What is built

| Part | State |
|---|---|
| Cluster version 3 | Built |
| Data folder 6, and expiry from disk | Built |
| Version 3 of a change and of a chunk, and a table's state | Built. Every observer gets version 2: `takes_version` is not built. |
| Gateways, and the standby | Built, with other records |
| Databases | Built. Backups and observers needed no change. |
| The rest | Not built |
