# Seeded checks of requests, folds and space

Earlier tests used small, alike elements, and none of real nodes reached a fold. These three fill that gap.

| Test | What it checks |
|---|---|
| `seats/tests/differential/seeded/` | One partition in memory, as an active with data on disk, and as a replica that folds. Replies and digests must be equal, through dropped attempts, merges, evictions, expiry and failovers. It also sends mangled commands and random scripts. |
| `tests/memory/kills.rs` | Every type on disk against a model, through a kill under load and a restart of all: with folds and two shards, on the one loop, and with five copies. |
| `tests/memory/bounds.rs` | Strings, hashes, sets and sorted sets of drawn sizes fill three small disks, through hung reads and a node that returns empty. The counted size is within 5% of the manual's formula, and four fifths of the data fit again once all is deleted. |

## Faults that they were shown to catch

Each was put into the product by hand.

| Fault | What failed |
|---|---|
| A fold keeps a key's earlier value | The replica's digest; the model's seats on real nodes |
| An eviction forgets a deadline | The search in memory found what the one on disk had left |
| An unwritten key is evicted | Replies differed. It passed until the test also evicted between checkpoints. |
| `LPOP` writes another key; a failed `LSET` deletes its key; `XLEN` adds a byte | The three checks of each request |
| A use after free | `fuzz/requests` |
| A replica skips a write; `HSETEX` loses a deadline | The model |
| The size is counted a tenth low; each write leaks 8 MiB | The check of sizes; `OOM` came early |

## What they found

- [`pcall` wrote past its frame](bugs/new-pcall-passes-its-frame.md).
- An attempt that lacks a block can announce more elements than it gives. Its reply is dropped, and Lua's bridge takes any bytes. So only complete attempts are checked for form.
- Idle nodes whose data had all been deleted still had 105 MB of runs on disks of 299 MB, and 28 MB of room, after a minute. Further writes free it.

## What they leave out

`WATCH`, the versions that `BULKSET` gives, `SCAN`, `EVALSHA`, waiting clients and a `SPOP` of part of a set are not compared. The check of declared keys sees writes, and not reads.
The budget for blocks cannot go below 128 MiB, so attempts are dropped at random in its place.
