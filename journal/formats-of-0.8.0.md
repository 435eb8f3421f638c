# The formats of 0.8.0

**This is a design on paper.** [The last table](#what-is-built) says which parts are built. Sizes are arithmetic, not measurements.

## The problem

Three pieces of work each need more in a change, a run or a snapshot: cheap upkeep, the gateway, and the standby. Each format should change once, and 0.7.0 must upgrade one node at a time. So they are agreed here first.

Upkeep made 97% of the reads from disk in a sale whose holds outlived memory, about half to find overdue holds, and half to learn the size of a key that a change replaces.

## The rules

1. **Nothing new is written to a peer, or to a log, before the map's cluster version is 3.** A node's own runs may use the new layout at once, since the data folder becomes format 6 at its first start.
2. **What is new is a hint, or can be forgotten.** A copy that lacks it reads a key, or refuses a request. It never deletes a sale, or applies a write twice.
3. **Each format gets one extension point**, so that the second and third piece of work add a kind and no version.

## A change, version 3

Version 2 already lets the byte 6 come before an effect. The other 31 bytes whose low three bits are 6 do not decode there. Version 3 calls them **notes**, and keeps the header. So a change with no note is a change of version 2, and 0.7.0 refuses one with a note instead of misreading it.

| Byte | Comes before | Then | Says |
|---|---|---|---|
| `0x06` | an effect | | The key did not exist. |
| `0x0e` | an effect | size | What the key held had this size, and no deadline. |
| `0x16` | an effect | size, deadline | It also had this deadline, as a signed distance from the header's time. |
| `0x1e` | an effect | | The same as the last such note said. |
| `0x26` | nothing: it is last | time | **Swept:** after this change, no key has a deadline before that time. |
| `0x2e` | nothing: it is last | bytes | A [gateway's record](#gateways). |
| `0x36` | nothing: it is last | bytes | A [switchover's record](#the-standby). |

The size is that of the value alone. For a collection it is that of its head and rows. An effect on a key that existed, with no note, leaves its past unknown, and is handled as in 0.7.0.
A change may have notes and no effect.

A hold's creation costs nothing more. Its sale, release or expiry costs about 6 bytes, and 1 for each further seat.

A collection's head gains the total size of its rows, marked by 64 in its kind. A collection from before version 3 has none, and stays estimated until it is made anew.

| Option | Why not |
|---|---|
| A new header | Both of its free patterns are used, so it needs an escape byte on every change, and a second decoder. |
| The replaced key's seqno too | 3 or 4 bytes, and the design below has no use for it. |

## Expiry from disk

### Options

| | Reads | What a mistake costs |
|---|---|---|
| 0.7.0: each block has its earliest deadline | A block each time that one of its holds is due, and a lookup: 1.07 blocks a write | Nothing |
| One logged time for each partition, and merges drop the keys | None | `expired` events and `tail`'s deletions come minutes late, and `DBSIZE` is wrong until then. To give those in time takes a list in order of deadline, which is the next row. |
| Lists of deadlines and cancellations, trusted if every newer change carried its past | Sequential | **A sale is deleted** if one path forgets a cancellation, or forgets to say so: a change of 0.7.0, a snapshot, `mend`, a fold. |
| **Chosen:** the same lists, but only the filters may allow a deletion | Sequential, and a lookup for 1 hold in 65,000 for each newer run | A lookup, or a key that is deleted late |

### The rule

A run's filter never denies a key that the run has, tombstones included, and is always in memory. For each listed deadline that has come:

1. If memory has the key, staged or deferred changes included, memory's own search deals with it.
2. If no newer run's filter admits the key, the listed entry is its latest state. Delete it, with no read.
3. If a newer run lists its cancellation, skip it.
4. Otherwise look it up. This is a filter's false positive, or a change whose past was unknown.

So a cancellation can only save a read. We first meant to mark each run as "has all its cancellations", and dropped that when we saw that step 2 needs no trust. A run with a hole or no filter admits every key, and so goes to step 4.

### A run

- For a key, bit 3 of an entry's flags now says that the deadline of what it replaces in the runs below follows. A merge keeps the newest value, and the oldest input's replaced deadline. If it has the oldest run, it keeps none.
- **Both lists are derived from the entries,** like the index. So a merge, the receiver of a run and a repair all get them from the one writer, and a bad block in a list loses nothing.
- Block type 5 has deadlines, in order: deadline, key, seqno, size, and whether the key must be read, as a hash with expiring fields must. Type 6 has cancellations, in order: deadline, and the key's 64-bit hash.
- The writer sorts up to 4 MiB of each at a time, about 100,000 holds, and begins a new **segment** after that. Expiry has a cursor in each segment, and so holds one block of it.
- The footer becomes a series of tagged fields, in a block of type 7. It gains each list block's offset, length and first deadline, and the place of the [table's state](#a-tables-state).

A listed hold takes about 40 bytes beside its 200, and a cancellation 10. So a block of 4 KiB serves 100 holds or 400 cancellations: under 0.02 blocks a write, against the aim of 0.05.

A run of 0.7.0 has no lists. One with deadlines is rewritten by a merge after the upgrade, before others, and searched as in 0.7.0 until then.

### Progress

The **swept** time is table state. The active raises it by a note on its deletions. Every copy lowers it on applying an earlier deadline, as `restore` stores them, and a repair sets it to 0.
A new active starts its cursors there. Without it, it would walk 3.6 MB for each partition of the customer's sale, which is 1.8 GB after a failover. One number is enough because of the lowering; progress for each run would have to follow merges, which differ between copies.

## A table's state

This is what a table has beside its keys, as tagged fields. An unknown tag is an error.

| Field | If it is lost |
|---|---|
| The number of keys, and their exact size | A merge of the whole stack counts them. That replaces the scrubber's recount. |
| The swept time | It is 0. |
| Gateways' sessions | They are forgotten. |
| A switchover's record | It must not be lost, so it is also in the footer and its duplicate. |

Every run has it whole, in blocks of type 8. A snapshot has it in its last chunk, which is of version 3. So the receiver of a partial snapshot takes the size from there, and reads no key that it replaces.
Observers get no sessions. Digests leave all of it out, but for the switchover.

## Gateways

A **session** is one gateway process's dealings with one partition. Its id is the seqno of the change that opened it, which also has the gateway's random id.
A request of an unknown session is refused, and never opens one. So forgetting is always safe, and needs no clock. An active that follows a forced election first logs that all sessions are closed.

| Record | Has |
|---|---|
| open | The gateway's id |
| close | Sessions, or none for all |
| requests | The session; its floor; and for each request its number, and its reply unless that was too long to keep |

One record has the request that made the change, and that client's earlier, unanswered requests which logged nothing. For a hold it takes about 18 bytes.

| Option | Why not |
|---|---|
| The gateway's id in every change, and no opening | 4 bytes more, and a partition that has forgotten a gateway cannot tell a delayed request from a new one. |
| Sessions as reserved keys | It needs no format, but doubles the keys that a write touches. |

The protocol between a gateway and a node is new, on the client port, and has a version of its own.

## Databases

A key of database N is stored under 8 fixed bytes, of which the first is `0xff`, then `{N}`, then its name. The tag gives the database its fixed slot. So changes, runs, snapshots and backups carry it with no new format.
Database 0 refuses names with those 8 bytes. Nodes refuse other databases before cluster version 3. `tail` shows the database as a field.

A database number in every entry would cost a flag that runs do not have, and a second sort key in every comparison.

## The standby

Its position is a reserved key in each partition, which is written with each batch, as a restore's fence is. The map has its source and its mode.
A switchover's record names the switch, and says that writes are closed or open again.

Histories may have over 64 branches at cluster version 3. Their encoding already has a count.

## The wire, and backups

The replication protocol stays at 1: a peer skips link messages that it does not know. `0x41` is kept for a node's debt of upkeep.
At cluster version 3, an `offer` names the size of what will be sent, and a partial snapshot may be a run.

A backup's envelope becomes version 3 with the first change that has a note. **Upgrade `tail` and `backup` before the last node.** One of 0.7.0 stops at such a change, and loses nothing.

## What is built

| Part | State |
|---|---|
| Cluster version 3 | Built |
| The rest | Not built |
