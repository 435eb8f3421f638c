# Embedding: a second application, on disk

## The problem

The first example was 430 lines, of which 71 were its state machine. The rest was a private event loop, journal and
controller, none fit for use, and no admin command worked on it. A state also had to fit in memory, and was written out whole
at each checkpoint. So "any store can run on it" had been shown for one store.

## What an embedder writes

| Part | Options | Chosen |
|---|---|---|
| The port | Each embedder writes one. Make the seat store's generic. Ship a small one. | A small one. The seat store's is built around pipelines, slots and sessions. One request at a time for each connection needs no ordering of replies, and bounds itself. |
| Its threads | A thread for each connection, tokio, or one poll loop. | One loop. `Door` and `Stream` are made for that, and the tokio threads carry Raft's heartbeats. |
| The engine | fjall, redb with a file for each partition, or redb with one file. | One redb file. A file each would need 4,096 descriptors and caches by default. In fjall, with one keyspace, dropping a copy means deleting key by key. redb drops and renames tables in a transaction, and a kill really undoes its unsynced commits, which exercises the replay. |

Only the chosen options were built, so there are no numbers for the others. The price of one file is one write lock. A sync
therefore flushes the file before it takes the lock.

## What running it found

- **A table past the log's commit point was trusted**, as long as the log had records that far. An old log can hold records
  that were later rolled back, and the table then vouched for them. Commit points are now journaled before a durable table
  gets them, and a table beyond the last one is emptied.
- **A table that failed to open counted as empty.** The load reset the copy in the log, and only then reported the failure.
  A passing permission error on every node would have lost the data.
- **Nothing tied a data folder to its program.** `braidstream node` would have taken a ledger's log for damaged, and `init`
  prints that very command. Folders now carry the application's name.
- **A snapshot could not fail to read**, which is true only in memory. `TableSnapshot` returns errors.
- **`verify` gave no answer in 20 s** on an application without digests. It now says so at once.

## Wrong guesses

- We first gave only whole snapshots, since those are always right, and expected the records kept in memory to cover a short
  absence. After a restart of 3 s, all 16 partitions caught up by snapshot, so every restart would have copied all the data. The
  ledger now keeps each key's last seqno in a side table. A partial snapshot arrives in a table of its own, and `install`
  merges it, so nothing is copied. That is why the example is 500 lines, and not the 300 that we aimed for.
- A test expected an old table beside a trimmed log to be found damaged. It was not, rightly: the log held whole snapshots from
  after the trim, which replaced the table. The test now trims after the last catch-up.
- One test killed the same node eight times, and timed out waiting for its actives to return. That wait doubles with each
  kill, by design. The faults are now spread over four clusters, with the same waits.

## Memory

Three nodes, 64 partitions, and 32,000 incompressible statements of 64,000 bytes: 2.05 GB on each node. Eight clients
checked their answers throughout. These are the kernel's peaks for each process, in a test build on a busy 32-core machine.

| Phase | Seconds | Peak resident, MB |
|---|---|---|
| Filling | 33 | 115, 114, 119 |
| The second node wiped and refilled | 10 | 117, 178, 122 |
| All killed and restarted | 4 | 106, 57, 55 |
| Every copy read | 15 | 104, 74, 69 |

The refilled node has the highest peak, since snapshots arrive faster than redb takes them. Our first run passed, and a later
one did not. Each figure is one run:

| Tables' backlog | Huge pages | Highest peak, MB |
|---|---|---|
| 128 MiB | On | 188, 245 |
| 128 MiB | Off | 151, about 244 |
| 16 MiB (kept, for durable tables) | Off (kept, in the ledger) | 178 |

Huge pages added about 60 MB to every node. The smaller backlog has a price: a few stuck tables now hold up a node's
acknowledgements. We have not found where the refilled node's other 60 MB go.

With the default 4,096 partitions, a checkpoint took 4 KiB for each.

## A check that was wrong

The ledger's fault test asked that a node's checkpoints be under 2 MB after a trim, as a sign that they held no tables. It
failed now and then ("it wrote images"), and some trims were withdrawn for that (`888887f`). The node was right: a checkpoint
holds the records that are not yet committed, and two of the test's 1 MB fillers could be in flight.

The trims are back. The test now loads the checkpoints, and allows no byte of a snapshot or of a committed record. It fails
if the ledger sets `IS_DURABLE` to false.
