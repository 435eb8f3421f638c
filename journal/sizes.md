# Sizes with no reads

## The problem

A copy must know how large its data is, for the disk's bound and for moves. To take a replaced key off that size, each of the three copies read the key from disk.
In a sale whose holds outlived memory, that was 0.95 blocks a write, or nearly half of all reads. Folds, starts and failovers could not wait for those reads, so they guessed, and [the guesses drifted](bugs/new-sizes-drift.md).
The scrubber then counted every changing partition again and again, at up to 11 MB/s.

The limit is no read at all: the active has just read what it replaces.

## Options

| A change says | Bytes for a sale of two seats | Why |
|---|---|---|
| Each replaced key's size and deadline, as [first agreed](formats-of-0.8.0.md) | About 11 | Written, and dropped before it was committed. Expiry turned out to need no deadline. A copy would also have to find out, for each key, whether memory has it. |
| The table's size after it | 7 or 8 | The active would need a total with its staged changes, and one copy's guess would spread to the others. |
| **Chosen:** how much the data grows | 5 or 6 | A copy adds it up, with no lookup. A change that only creates keys needs no note, since its effects show the sum. |

That needs a size that is the same on every copy. A key now counts its name, its value and 46 bytes, and a row its subkey, its value and 5. Before, the length of a seqno or a deadline counted too.
A collection's head has the sum of its rows, so deleting one reads no row. A change carries that sum in a note, so that it is a change of version 2 once its notes are cut out.

The table's **state** has the total, with the metadata that other notes change. Every run has it, and a snapshot ends with it. So a start is exact, and a partial snapshot reads no key that it replaces, except for collections' heads and rows.

## What it deleted

The tally of evicted keys, a fold's own arithmetic of sizes, and the mode in which a node with a `data_limit` waited for every such read and deferred nothing.

## What it gains and costs

| | Before | After |
|---|---|---|
| Blocks that a replica reads to apply a sale, a release or an expiry of an evicted hold | One for each seat | 0 |
| Size after a fold, a start or a failover | A guess: 154% after repeated kills | Exact |
| Counts of the runs | Of every changing, cold partition | Only after a guess |

These are counts from `seats/tests/table/sizes.rs`. The simulator compares each table's size with its keys, and one seed in 16 starts at cluster version 2.
Its effect on the whole sale was not measured apart from that of the lists of deadlines, which came at the same time.

Folding was deleted soon afterwards, for other reasons.

## Wrong guesses

- **That the count could be deleted.** Three things still lead to a guess: data and changes from before version 3, a state that `mend` or a bad block has lost, and the next item.
  Counting in whole merges instead would be no less code, and data that hardly changes never gets one. So the count stays, and runs only after a guess.
- **That the active always knows what it replaces.** It deletes an overdue field without reading its value, on purpose: thousands may expire at once, and each may be large. A test caught the first version reading 203 blocks in one step.
  Such a hash now loses its recorded size for good, and is estimated as in 0.7.0. The field's size could go in its row of the index by deadline, but observers would then see a row that is documented as empty.
- **That only rows on disk make a guess.** A copy took its own estimate of a hash in memory off a total that had come with a snapshot, and held the active's. The simulator's seed 1004515 left it 39 bytes off for good.
  Any change to a collection with no recorded size now leads to a count, if its table has keys on disk. What those further counts cost was not measured.

## What is left

- A collection from before version 3 stays estimated until it is made anew. While it is written and its partition is partly on disk, that is counted after every checkpoint, as in 0.7.0.
- A partition whose runs' largest blocks add up to over 4 MiB is never counted.
- No observer can ask for notes yet. A standby reads the keys that it replaces.
