# Checkpoints as sorted runs

## The problem

A layer was a snapshot's chunks in hash order, so it could only be read whole. All data had to stay in memory, and a restart had to read all of it. By
[the measured figures](earlier-performance.md#loading), 200 GB would take about 260 GB of memory and 150 s to load. This step changes only the format. Everything is still
loaded, and no node reads an index or a filter yet.

## Our own files, or an engine

Earlier prototypes, which are not in this repository, stored 15 million sold seats in 15 sorted rounds over 1,536 partitions. Keys had 26 bytes, and values 50 to 250.
They ran twice on two cores of a busy virtual machine, with the files cached. The engines had LZ4, filters of 20 bits a key and no log of their own, and were hardly tuned.
The other two had no manifest and no stored index.

| | Insert, µs | Absent key, µs | Present key, µs | Bytes written a key | Bytes of memory a key |
|---|---|---|---|---|---|
| RocksDB 11.8 | 2.7–2.9 | 1.9–2.1 | 12–13 | 250 | 4.1 |
| fjall 3.1 | 2.7–3.3 | 1.4–1.7 | 15–17 | 301 | not measured |
| **Sorted runs, six deep** | 0.4–0.5 | 0.5–0.7 | 6–7 | 155 | 3.5 |
| An unsorted file with an index in memory | 0.5 | 0.4 | 2.5 | 184 | 11.5 |

Speed did not decide it. An engine mixes partitions in its files, so moving one, or finding what changed since a seqno, needs a scan. It would also run outside the simulator
and the fake disk. The index in memory would take 13 GB at 200 GB, must be loaded before serving, and gives [rows](rows.md) no order.

## The design

[storage.md](../docs/storage.md#formats) has the bytes.

- **The table makes the blocks, and the store only lays them end to end.** A block travels as a chunk of an image. So rounds, carried entries, spooling and the handling of
  damage are unchanged, and another application's chunks are stored as before.
- **Layers are records, no longer frames.** A frame has one checksum for 256 KiB, and padding that the table cannot foresee. A record adds a fixed 9 bytes to a block, so the run knows its own offsets.
- **An index block follows every 32,768 entries.** The writer's memory is then bounded, and a filter is built within the cache.
- **The seed is in each footer.** It comes from the cluster id and is no secret. A client that makes hashes collide gains a block's read, which any cold key gives it anyway.
- **A row remembers whether it existed in the last run**, from which the index counts rows. Keys have no such bit, since only ranks need it. The footer has their number.

## What it costs

`scripts/costs --dir /dev/shm --rate 700000 --duration 42` ran 8 nodes on an otherwise idle 32-core AMD EPYC. Each design took turns with 0.5.0, three times. Every run held the rate with no error.
The threads' times and the files' size are sums over the nodes, 42 s after the script began. The first run of each series met a cold machine.
Both designs include rows, and all else that had changed since 0.5.0.

| | CPU a write, µs | p99, ms | Checkpoint threads, s | Table threads, s | Checkpoint files, GB |
|---|---|---|---|---|---|
| 0.5.0 | 30.8, 29.9, 29.9 | 15.4, 8.2, 6.9 | 83, 46, 44 | 227, 244, 245 | 9.7, 10.0, 9.8 |
| Deltas' blocks compressed (as in `588b815`) | 30.4, 30.8, 30.9 | 9.5, 6.8, 6.6 | 67, 67, 67 | 248, 252, 254 | 6.7, 6.7, 6.7 |
| 0.5.0 | 29.4, 29.4, 30.0 | 19.8, 9.4, 7.4 | 80, 46, 46 | 220, 241, 247 | 9.3, 9.9, 9.9 |
| **Not compressed** (`02fad28`) | 29.0, 30.2, 30.2 | 13.1, 8.2, 7.4 | 44, 42, 41 | 252, 259, 258 | 8.1, 8.1, 7.9 |

We expected compression to stay, since deltas had it. But sorting puts an order's seats side by side, and they then share one value. Zstandard has only its entropy coding left to offer,
and builds a table for each 4 KiB. It lost, because CPU is what the on-sale is short of. Compressed blocks are still read, so a merge of cold data can use them.

`cargo bench -p braidstream-seats --bench checkpoints` gave these figures for a key, in three rounds on a shared machine. The last row also prefetches each value.

| | Write, ns | Load, ns | Bytes |
|---|---|---|---|
| Unsorted chunks, before compression | 60–103 | 291–444 | 180 |
| Compressed run (`588b815`) | 492–680 | 578–771 | 61 |
| Plain run, at the same commit | 317–423 | 272–360 | 75 |
| Plain run (`02fad28`) | 196–320 | 266–429 | 75 |

**The on-sale still takes 1 to 3% more CPU than on 0.5.0**, in the table threads. [Rows](rows.md#what-a-change-says) explain part of it. The rest is not traced. One suspect is that a run
takes a reference to each item, and so writes to memory that the table's thread reads next. Keeping the frozen pages instead would avoid that, and hold overwritten values for longer.

## For the next steps

Reading from disk:

- `Layer::records` locates a run and its footer. `crates/log/src/run/tests.rs` goes from there through the index and filter to every entry. A block is not aligned, so one read covers two or three pages.
- A lookup of a row stops at the run whose head **starts** the collection, or has a value of another kind. A run that has a key's rows always has its head.
- A layer may have no run. Carried entries are batches, and a hung table's merged layer has its runs' blocks inside such batches. Layers of earlier formats last until the next round. All of these must be loaded as now.
- `Rows::commit` derives a row's `existed` from the row that it replaces in memory. Once that may be on disk, take the change's own flag. `Layer::hidden` must then count the committed rows too.
- A partial snapshot may replace keys that are on disk, so the number of keys cannot be kept from it without reads.
- The filter's probing is `xorf`'s. Before a node relies on it, pin it with a stored filter, so that a new version of the crate cannot change it unseen.
- Sorting takes one step and 16 bytes for each key of the image. That is seconds for a partition of tens of millions of keys, on the checkpoint thread. A merge of runs will need neither.

Sending files:

- A record's checksum covers its file and offset, so the receiver must compute new ones. `Table::absorb` already takes a run's blocks, but `is_valid_chunk` and observers do not.
- Copies' runs end at different seqnos, so the `existed` flags of the run that spans the receiver's position must be recounted.

Folding:

- Changes of version 2 say whether each key and row existed. Earlier ones do not, so a log that has any must be applied to a table.
- A new expiry and an edit of a packed hash still need the old value. So does an edit of rows, if this copy has [an old hash](rows.md#generations) in the packed form.
