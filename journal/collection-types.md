# Sorted sets, sets, lists and streams

## The problem

Tried as a ticket seller would, 19 of 22 ordinary jobs failed: there was no place in line, no best available seat and no job queue.
[Rows](rows.md) gave one ordered, counted store for a key's elements. This entry is about laying four types out on it.

## One shape for all types

Every type is a map of **elements**, each a name and a value. Other rows are indexes that follow from those. `tail`, `restore`, `import`,
`COPY` and `RENAME` handle only elements, and one function keeps the length and the indexes true. Writing an element twice is harmless, so a
part of a restore can be sent again.

| Option for `restore` | Verdict |
|---|---|
| Replay `ZADD`, `RPUSH` and `XADD` | A resent `RPUSH` would double its elements. Not built. |
| Copy raw rows | It sends each member twice, and a bad part could leave an index that disagrees. Not built. |
| **Send elements** | Kept. |

## Choices for each type

- **No packed form.** A small sorted set is rows from its first member. That halves the code, and costs memory and time for small keys.
- **A list's positions are fractions.** Consecutive integers would make `LINDEX` one lookup, but `LINSERT` and `LREM` would log half the list.
  Plain halving would add a bit for each insertion beside one pivot. So a position has digits of 8 bytes, and such insertions count a digit up or down.
  After 5,000 of them a position has 16 bytes, and after 5,000 at random places at most 32. Always inserting in the exact middle still adds nearly a byte each time.
- **A stream's ids are a row, not part of the head.** `XADD` writes two rows, and the head's format and digest stay as they were.
- **An empty `XREADGROUP` writes its consumer's time at most once a second.** Otherwise every poll would be a replicated write.
- **The port gives each random command its seed.** An evaluation that lacks a block is repeated. With a new draw each time it would favour
  what is in memory. The request's ticket was the first idea, but connection numbers are reused.
- **`INCRBYFLOAT` uses 80-bit software floats**, since with 64 bits 0.1 and 0.2 do not make 0.3 as they do on Valkey.

## Deleted rows at the head of a queue

A walk passed deleted rows one by one. After 14,000 pops of 200-byte members, a pop on a cold key made 694 reads.

| Option | Verdict |
|---|---|
| Keep the first and last live row in the head | The plan. It helps only the ends of one space, not pending entries or a range of scores, and makes heads of any length. Not built. |
| **After 256 deleted rows, find the next live one by its rank** | Kept: 35 reads. It serves every type. Each such pop pays for a search by rank. |

## What the comparison with Valkey found

It found two old faults of ours: a nil array reached a script as an empty table, and `MATCH **` matched the empty name.

It also found cases where Valkey disagrees with itself, which we do not copy. A score of -0 keeps its sign only in a large sorted set.
A negative offset in `LIMIT` counts from the end only in a large one. `LSET` with an index near 2^63 can succeed.

## Speed

`cargo bench -p braidstream-seats --bench collections` gave these times in µs, for evaluating, staging and applying on the active, in memory.
It was one run on a busy shared machine, so they are only hints. It was stopped before the streams.

| | Among 10,000 | Among 10 million | Ratio |
|---|---|---|---|
| `ZADD` at the end | 10.4 | 16.5 | 1.6 |
| `ZADD` with a random score | 10.0 | 16.2 | 1.6 |
| `ZRANK` | 2.3 | 7.8 | 3.4 |
| `ZPOPMIN` | 22 | 26 | 1.2 |
| `ZRANGE` of one member by its index | 15 | 21 | 1.4 |
| `SADD` | 4.5 | 7.1 | 1.6 |
| `SISMEMBER` | 0.7 | 2.4 | 3.6 |
| `SPOP` | 32 | 49 | 1.5 |
| `RPUSH` | 5.0 | 5.0 | 1.0 |
| `LPOP` | 10 | 12 | 1.2 |

The aim was a ratio of at most 3 for joining and for `ZRANK`. In this run `ZRANK` missed it, probably through cache misses in the tree's branches.
A profile of filling the large set had 21% in the search of branches, 18% in `memcmp` and 11% in the search of leaves. Three changes followed.

These builds ran side by side, once. They had no link-time optimisation, and the machine was so busy that one build's time varied by a factor of two between runs.

| µs, among 10,000 and 10 million | `ZADD` | `ZRANK` | Its ratio | Instructions of the small bench |
|---|---|---|---|---|
| Before (`808861a4`) | 12.6, 23.7 | 2.5, 9.8 | 3.9, and 4.1 in another run | 14.3 billion |
| Comparing inline, a rank that sums only counts, and two lookups for `ZADD` in place of four | 14.7, 21.2 | 2.8, 8.8 | 3.2 | 14.0 |
| Also prefetching a branch's separators | 13.5, 22.3 | 2.5, 7.5 | 3.0, and 2.4 in another run | 14.5 |

A quiet 32-core AMD EPYC machine then ran release builds from before (`14ff4da5`) and after (`12dc807b`) in turn, three times each. These are medians and ranges:

| | Among 10,000, µs | Among 10 million, µs | Ratio |
|---|---|---|---|
| `ZADD` before | 7.1 (6.9–7.4) | 11.2 (10.7–14.6) | 1.6 (1.5–2.1) |
| `ZADD` after | 6.3 (6.0–9.0) | 9.8 (8.1–10.2) | 1.4 (1.1–1.6) |
| `ZRANK` before | 1.3 (1.3–1.4) | 5.2 (4.7–6.0) | 4.0 (3.4–4.7) |
| `ZRANK` after | 1.3 (1.2–1.8) | 3.8 (3.3–3.9) | 2.7 (2.2–3.02) |

So `ZRANK` meets its aim in the median, and just missed it in the worst run. The guess that `memcmp` was costly in itself was wrong:
alone, the inline comparison saves 10 to 50 ns in a leaf and nothing clear in a branch. Its share was probably cache misses. The first two changes were not timed apart.

### Beside durable Valkey

`scripts/collections` gave these thousands of writes a second in the same turns, for `12dc807b` and Valkey 9.1. Three servers shared 8 cores, with their files in memory,
so a sync cost nearly nothing. A large key began with 500,000 elements. The other benchmarks of this entry ran meanwhile on other cores.

| | Small keys | Valkey | One large key | Valkey |
|---|---|---|---|---|
| `ZADD` | 155 (134–155) | 113 (113–176) | 91 (78–91) | 141 (103–141) |
| `SADD` | 239 (212–264) | 176 (167–176) | 124 (101–133) | 225 (225–230) |
| `RPUSH` | 211 (201–240) | 176 (175–176) | 142 (123–155) | 206 (200–208) |
| `XADD` | 173 (162–181) | 83 (83–112) | 111 (106–127) | 199 (125–210) |
| `HSET` | 297 (251–322) | 167 (113–176) | 123 (108–131) | 147 (98–241) |

A line of 10 million took 95,000 and 83,000 joins a second. The third run did not finish, with its filling, in the 85 s allowed.

So small keys beat Valkey, and two aims are missed: 100,000 joins a second in one line, and large keys no slower than Valkey's. The worst gap is on large keys, so no packed form was built.
There the active's one thread is the limit. It writes each row into three trees, the transaction's, the staged and the committed one, and takes it out of the second again.
The next thing to try is committing a batch of changes to one key in one pass.

## Limits

- Removing a range writes a tombstone for each element, so one request removes about 100,000. The plan was a bound in the head, which merges would have to obey.
  `LTRIM` avoids that by rewriting what it keeps if that is less.
- `RENAME` writes every element, since rows are stored under their key's name.
