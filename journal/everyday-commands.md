# Everyday commands, and a way out

## The problem

A company's other teams use commands that a seat store does not: counts of visitors, bitmaps, places and sorts. Its tools call `MEMORY USAGE`, `OBJECT` and `RANDOMKEY`. And nobody moves into a store that they cannot leave. A user's script of twelve such calls failed in all twelve.

## Decisions

| Question | Choice | Why, and what lost |
|---|---|---|
| A HyperLogLog's format | Valkey's, as a string | `import` brings existing sketches as strings, and they must go on counting. The `hyperloglog` crate has another hash and layout. |
| Its cached estimate | Each write stores it | Valkey's `PFCOUNT` writes it. Here that would make a read a durable write. A write logs the whole 12 KB anyway, and most additions to a large sketch change nothing. |
| Searching places | At most 3 by 3 cells that cover the bounding box | The `geohash` crate makes strings, and its latitudes reach the poles, so its scores are not Valkey's. |
| Reading payloads | Our own 500 lines | The `rdb` crate reads whole files, and `lzf` is deprecated. We need every length bounded before it is allocated. The checksum is the `crc` crate's. |
| Writing them | The plainest encoding, with the oldest version that has it | Valkey packs a value again as it loads it. Older servers then take all but streams and expiring fields. |
| `OBJECT IDLETIME` | An error | No such time is kept, and a made-up one would have tools delete keys in use. |
| `RANDOMKEY` | A scan from a random page of a random partition | A uniform draw needs a rank over runs that hide each other's keys. |
| How `export` reads | Pages of raw elements, joined into one payload by the tool | `DUMP` stops at one reply's size, and a waiting room is larger. `tail` would send a small partition as changes, which the tool would have to apply. |
| How it knows that nobody wrote | Each node counts the writing commands that it evaluates | See below. |

## Wrong guesses

- **That `INFO commandstats` shows writes.** The port counts those calls, so a gateway's are missing at the nodes. The nodes' count of committed writes was no better, by reading: a read that finds an overdue key logs its deletion, and the export's own scan does that.
- **That an empty string sorts as 0.** Valkey 9.1 refuses it. The differential test showed that in its first run.

## Checks

The differential test has families for sketches, sorts and places, and the seeded test runs each new command in memory and on disk. A third test swaps random keys of every type with Valkey through `DUMP` and `RESTORE`, both ways, and goes on using them beside a store in which nothing was swapped.
Valkey runs with its deep check of payloads there. Ziplists have one payload made by hand, since no server at hand still writes them. `chaos` does not send these commands: they end in the same effects as `SET`, `ZADD` and `RPUSH`.

## Speed

`scripts/command-costs`, medians of 25 calls, in one run on a busy machine, without LTO. Each call follows other commands, so both servers' caches are cold. Small is 10 elements and large 30,000, or 30 bytes of bitmap for each. Our wait includes a commit.

| Command | Input | Evaluation, µs | Valkey's | Wait, µs | Valkey's |
|---|---|---|---|---|---|
| `BITOP` | small | 21 | 7 | 330 | 89 |
| `PFADD` | small | 22 | 6 | 281 | 78 |
| `PFCOUNT` | small | 11 | 7 | 161 | 82 |
| `PFMERGE` | small | 16 | 13 | 283 | 85 |
| `SORT` | small | 54 | 21 | 249 | 118 |
| `GEOADD` | small | 50 | 20 | 449 | 117 |
| `GEODIST` | small | 22 | 11 | 192 | 101 |
| `GEOPOS` | small | 11 | 10 | 178 | 90 |
| `GEOSEARCH` | small | 55 | 17 | 228 | 107 |
| `DUMP` | small | 26 | 20 | 192 | 93 |
| `RESTORE` | small | 41 | 18 | 436 | 94 |
| `MEMORY` | small | 4 | 3 | 153 | 78 |
| `OBJECT` | small | 3 | 3 | 166 | 80 |
| `FCALL` | small | 113 | 69 | 489 | 159 |
| `BITOP` | large | 272 | 413 | 3,368 | 562 |
| `PFADD` | large | 16 | 7 | 565 | 110 |
| `PFCOUNT` | large | 53 | 26 | 444 | 120 |
| `PFMERGE` | large | 62 | 14 | 625 | 106 |
| `SORT` | large | 5,435 | 12,106 | 6,265 | 12,719 |
| `GEOADD` | large | 77 | 32 | 868 | 181 |
| `GEODIST` | large | 41 | 21 | 412 | 132 |
| `GEOPOS` | large | 19 | 16 | 342 | 125 |
| `GEOSEARCH` | large | 943 | 1,353 | 1,359 | 1,573 |
| `DUMP` | large | 4,385 | 4,683 | 5,574 | 5,234 |
| `RESTORE` | large | 23,312 | 7,679 | 48,836 | 8,194 |
| `MEMORY` | large | 21 | 10 | 21,714 | 111 |
| `OBJECT` | large | 9 | 5 | 491 | 87 |
| `FCALL` | large | 133 | 72 | 740 | 168 |

**The aim of at most twice Valkey's time is missed** by 12 of the 28 evaluations, mostly by 10 to 50 µs. The wait misses it for most, by the 0.1 to 0.8 ms of the hops and the commit.

- Unpacking eight registers at a time, and counting in eight lanes, cut a large `PFCOUNT` from 97 to 53 µs and `PFMERGE` from 135 to 62. Valkey uses AVX2 there, and estimates nothing on a merge.
- A large `RESTORE` is the worst gap. It writes each row into the transaction, then stages it, and then applies it. The `MEMORY` behind it waits for that last step. Building a tree from sorted rows would help every large write.
