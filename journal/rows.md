# Collections as rows

## The problem

A hash was one value. An index made one field cheap to read and to log, but everything else handled the hash whole: each
checkpoint and catch-up after any edit, the first write after a snapshot, and `HSCAN`. So a hash was limited to 8 MiB, which is
about 193,000 fans in a waiting room. Sorted sets, lists and streams would each have needed such an index of their own, and none
of it could have been read from disk in pieces.

## The design

A hash of up to 2 KiB stays packed. A larger one is a **collection**: a head, which is its key's value, and rows that are ordered by
subkey. The table knows only that order. [protocol.md](../docs/protocol.md#a-collection) has the bytes.

Rows lie in three layers: the transaction's, the staged ones and the committed ones. Each layer is a B-tree whose nodes count their
rows, and each row says whether it hides a live one below. A rank is then a sum over the layers, and [sorted runs](sorted-runs.md)
can become further layers.

### The tree

| Option | Verdict |
|---|---|
| The standard `BTreeMap` | It has no ranks, and a snapshot would copy it whole. Not built. |
| A persistent map from a crate, such as `imbl` | Snapshots are cheap, but it has no ranks either, and takes an allocation for each row. Not built. |
| One persistent tree for each version, in place of layers | Reads need no merging. But every staged change would copy a path, which touches the reference count of each sibling on it, and runs on disk need the merging anyway. Not built. |
| **A counted, copy-on-write B-tree with packed leaves** | Kept. A leaf is one immutable string of up to 1 KiB, which a write replaces. |

Each node also knows its newest seqno and its oldest tombstone. So a partial snapshot and a purge visit only the leaves that matter.

Order and cheap snapshots have a price. `cargo bench -p braidstream-seats --bench large_values` gave these times in ns, in two turns each on a shared machine:

| | The hash index of 0.5.0 | Rows (`02fad28`) |
|---|---|---|
| `HGET` among 100,000 fields | 807, 712 | 1,770, 1,410 |
| Evaluating `HSET` there | 1,140, 1,233 | 3,164, 3,361 |
| Applying it on a replica | 955, 1,028 | 3,429, 3,661 |
| Evaluating `HSET` among 100 packed fields | 1,261, 1,065 | 698, 688 |
| Applying that on a replica | 644, 512 | 903, 845 |

The tree is not tuned. A branch's separators lie about 100 bytes apart, so a search probably misses the cache at most of its steps. Packing them side by side is the first thing to try.

### The order of a hash's fields

The plan was byte order. But a cursor of `HSCAN` is one number, and no number names a place in byte order:

- A rank skips fields when earlier ones are deleted, and deleting while scanning is the usual way to empty a large hash.
- A name's first 8 bytes stick on `waiting:...`.
- A cursor that the node remembers is lost in a failover, and needs a bound and an eviction rule.

So a field's subkey starts with 32 bits of its name's hash, and the cursor is those bits. That costs 4 bytes a field, and neighbouring
rows no longer share a prefix. The hash has no secret seed: crafted collisions only make one page of their own hash longer.

### Generations

Deleting a collection writes only its head. The plan was to put the seqno that created it, its generation, into every row's key and
every change. Older releases' hashes broke that. Each copy converts them as it loads, from whichever checkpoint it has, so copies do not
agree on when a hash was created, on its rows' seqnos, or even on its form if it has shrunk since.

Leaving them packed until the active converts them by a logged change was the other option. It would have kept the old index alive only to replay old
logs, and a transaction that touched three hashes of 8 MiB could never have fitted in a change.

So a generation is a copy's own knowledge. A change or an item says only whether it **starts** the collection or continues it. A snapshot from before
the generation sends the collection whole. Edits of either form apply to both forms, and a digest covers fields, not forms.
`copies_that_converted_a_hash_at_different_seqnos_stay_equal` tries 5,000 such histories.

### What a change says

Version 2 says whether each key and row existed, so that a replica can keep counts without a table. It costs a hold no byte, since creating
a string has an effect number of its own. It costs one more lookup for each key written.

Under Cachegrind, with its clock calls taken out, 8 s of the `on_sale` bench took 15.66 billion instructions before rows, which includes making the load. It took 16.11 with the first version (`86227ab`),
which encoded items through a closure that was not inlined, and 15.89 once that was fixed (`9e56969`). So a write pays about 440 instructions over its three copies, most of them in evaluating.

The plan also had each key name the commands that wrote it, for keyspace events. Events now wait beside the staged change on the node that evaluated it, and
`tail` prints results, so nothing would have read those names. They were left out.

### Freeing

A tree of over 4 MiB is freed by another thread, wherever its last owner drops it. Freeing it in steps on the table's own thread would have needed a
driver for idle replicas, and would have missed snapshots and whole tables.

## What went wrong

- A node's "oldest tombstone" was only a lower bound, raised when a purge visited it. A node that had lost its last tombstone to a write was never visited,
  kept its parent's bound low, and the sweep never ended. The model test found it by hanging.
- Splitting every leaf in half would leave a hash half empty after loading, since rows then come in order. Leaving such leaves full was wrong too: the first longer value in each
  split it, which doubled what an edit allocated. A node that grows at its end now keeps seven eighths (`ee43c57`).

## Limits

- A hash never becomes packed again.
- While `restore` or `import` sends a hash in parts, `DBSIZE` counts it and `tail` shows the parts, though other commands find no key.
- The simulator sends no hashes. The table's model test and `tests/collections` cover them.

## Adding a type

- Give it a `Kind`. A head is the kind and a length, and a new kind may add fields after those, such as a list's ends.
  `Draft::edit_rows` deletes a key whose length is 0, which an empty stream must avoid.
- Read with `Txn::get`, which gives a `Collection`: `get`, `starting_at`, `before`, `rank` and `at_rank`. Write with `Txn::edit_collection`.
  A subkey's first byte names its space, and a rank within a space is a difference of two ranks. `seats/src/table/hash.rs` is the example.
- Field expiry should take two new spaces, name to deadline and (deadline, name), so that giving one field a deadline rewrites no other row.
- `seats/src/table/kinds` says how its elements map to rows, which is all that `restore` and `COPY` need. `tail` and `import` need a case for it.
  See [collection-types.md](collection-types.md).
- Only hashes have a packed form. Another type can start as rows at any size, for about 300 bytes a key. A packed form can be a kind whose head holds the elements.
- A change has no spare effect number or version. New things go in new kinds.
- Reads return no error. A read that lacks a block can note that, answer "nothing", and have the evaluation dropped and repeated, as one is when its time is in
  doubt. So no command may unwrap a row that a head has counted, or loop until a read succeeds.
