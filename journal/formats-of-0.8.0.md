# The formats of 0.8.0

**This is a design on paper.** [The last table](#what-is-built) says which parts are built. Sizes are arithmetic, not measurements.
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
| Pasts | For each effect on a key that existed, in order: the size of what the key held, and its earliest deadline, as a signed distance from the header's time. One byte can say "unknown", or "as the last". |
| Rows | For each effect on a collection, what its rows now take, or "unknown" |
| Swept | After this change, no key or field has a deadline before that time. |
| Session | A [gateway's record](#gateways) |
| Position, switchover | See [the standby](#the-standby). |
| Databases | The partition may have [keys of databases](#databases) from now on. |

A size is that of the value alone. For a collection it is that of its head and rows. An unknown past is handled as in 0.7.0.
A hold's creation costs nothing more. Its sale, release or expiry costs about 10 bytes, and 1 for each further seat.

The effects keep their limit of 16 MiB. The notes may take 1 MiB more, so a record's limit becomes 17 MiB, in a frame of 18. Pasts that do not fit are left out.

In runs and in chunks of version 3, a collection's head has the size of its rows, marked by 64 in its kind. One from before version 3 has none, and stays estimated until it is made anew. Digests leave it out.

| Option | Why not |
|---|---|
| A new header | Both of its free patterns are used, so it needs an escape byte on every change, and a second decoder. |
| A note before each effect, as the byte 6 is | It saves 4 bytes, but taking the notes out for an observer means decoding every change. |
| The replaced key's seqno too | 3 or 4 bytes, and the design below has no use for it. |

## Expiry from disk

### Options

| | Reads | What a mistake costs |
|---|---|---|
| 0.7.0: each block has its earliest deadline | A block each time that one of its holds is due, and a lookup: 1.07 blocks a write | Nothing |
| One logged time for each partition, and merges drop the keys | None | `expired` events and `tail`'s deletions come minutes late, and `DBSIZE` is wrong until then. To give those in time takes a list in order of deadline, which is the next row. |
| Lists of deadlines and cancellations, trusted if every newer change carried its past | Sequential | **A sale is deleted** if one path forgets a cancellation, or forgets to say so: a change of 0.7.0, a snapshot, `mend`, a fold. |
| **Chosen:** the same lists, but only the filters may allow a deletion | Sequential, and a lookup for 1 hold in 65,000 for each newer run | A lookup, or a dead key that stays until it is read |

### The rule

`Run::find` never denies a key that the run has, tombstones and gaps included, and reads nothing. The filter alone does deny a gap's keys.
Only an active with no deferred changes sweeps. One job judges an entry and stages its deletion, by the stack that the table has then. A cursor whose run has left that stack is dropped, and the new run's starts at the swept time.

For each listed deadline that has come:

1. If a staged change has the key, the entry stays due until that commits or is aborted.
2. If memory has the key with another seqno, skip it. With the same seqno, delete it.
3. If no newer run finds the key, the listed entry is its latest state. Delete it, with no read.
4. If a newer run lists its cancellation, skip it.
5. Otherwise look it up, and delete it only if it has the listed seqno. This is a filter's false positive, or a change whose past was unknown. A block that is not at hand decides nothing.

So a cancellation can only save a read. We first meant to mark each run as "has all its cancellations", and dropped that when we saw that step 3 needs no trust.
A listed collection may be due for one field only. Its listed head tells, and such a hash is read and goes the way of field expiry.

### A run

- For a key, bit 3 of an entry's flags now says that the earliest deadline of what it replaces in the runs below follows. So an item in memory keeps the past of its first change since the last image, for up to 8 bytes.
  A merge keeps the newest value, and the oldest input's replaced deadline. If it has the oldest run, it keeps none.
- **Both lists are derived from the entries,** like the index. So a merge, the receiver of a run and a repair all get them from the one writer.
- Block type 5 has deadlines, in order: deadline, key, seqno, kind, and the size, or a collection's whole head. Type 6 has cancellations, in order: deadline, and the key's 64-bit hash.
  They need no seqno, since any entry in a newer run replaces the listed one.
- The writer sorts up to 4 MiB of each at a time, about 100,000 holds, and begins a new **segment** after that. Expiry has a cursor in each segment, and so holds one block of it.
- A segment comes straight after an index block, and ends with a block of type 9, which has each of its blocks' length and first deadline.
- The footer becomes a series of tagged fields, in a block of type 7. It gains each segment's extent and range of deadlines, and the place of the [table's state](#a-tables-state). A start takes neither for data blocks.
- A bad block of a list fails no copy, and is no hole for `mend`. That run is searched as in 0.7.0 until a merge rewrites it.

A listed hold takes about 40 bytes beside its 200, and a cancellation 10. So a block of 4 KiB serves 100 holds or 400 cancellations: under 0.02 blocks a write, against the aim of 0.05.

A run of 0.7.0 has no lists. One with deadlines is rewritten by a merge after the upgrade, before others, and searched as in 0.7.0 until then.

### Progress

The **swept** time is table state. The active raises it by a note on its deletions, to the earliest of its cursors, its finished search of memory, and the deadlines that are staged or due.
Every copy lowers it on taking a change with an earlier deadline, of a key or a field, as `restore` stores them. An active then takes its cursors back, as it does after an abort. A repair sets it to 0.

A new active starts its cursors there. Without it, it would walk 3.6 MB for each partition of the customer's sale, which is 1.8 GB after a failover. One number is enough because of the lowering; progress for each run would have to follow merges, which differ between copies.

## A table's state

This is what a table has beside its keys, as tagged fields, with the seqno at which it holds.

| Field | If it is lost |
|---|---|
| The size of the data, and whether that is exact. One unknown past makes it a guess. | A merge of the whole stack counts it, and the table corrects itself by the difference at that seqno. That replaces the scrubber's recount. |
| Each database's number of keys | The same |
| The swept time | It is 0. |
| Gateways' sessions | They are all forgotten. |
| A standby's position | That partition is copied again. |
| A switchover's record, and whether there are databases | They are also in the footer, and so in its duplicate and its outline. |

Every run has it whole, in blocks of type 8, and a merge takes its newest input's. **Only the newest run's counts.** If that is bad, an older one is never used.
A deferred change's notes are applied when it is deferred, so a fold's run has them. Notes up to the state's seqno are skipped later.

A snapshot of a table that has state is of version 3, and has it in further chunks at its end. Any snapshot replaces the receiver's state whole, and one of version 2 empties it. `mend` keeps only what the footer has.
Digests leave all of it out, but for the switchover.

### Snapshots that are runs

Their chunks become `BSQ`, which adds `since`, and may carry blocks of type 8. No entry that is sent has bit 3, since it describes the sender's runs.

The receiver of a partial one first writes out its memory, and then drops it, as after a fold. It takes the size from the state, and so reads no key that it replaces.
It does read the replaced **rows**, to set their bit 3 by its own runs. Its replaced holds have no cancellations, and cost a lookup each if it becomes the active before a merge.

## Gateways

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

A key of database N is stored under 8 fixed, random bytes, of which the first is `0xff` and none is a brace, then `{N}`, then its name. The tag gives the database its fixed slot. So changes, runs, snapshots and backups carry it with no new format.
Its name's limit is 12 bytes shorter. Database 0 refuses names with those 8 bytes, and leaves them out of scans and events. Nodes refuse other databases before cluster version 3. `tail` shows the database as a field.

No effect deletes a range, so a large `FLUSHDB` takes several changes.

A database number in every entry would cost a flag that runs do not have, and a second sort key in every comparison.

## The standby

Its position is a note on each change that it makes. It keeps the source's pasts, with their deadlines converted. The map has its source and its mode.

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
| The rest | Not built |
