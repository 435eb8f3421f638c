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
Nothing has been tuned: `ZADD` looks its member up three times, and a pop walks past the staged deletions of the pops in flight.

## Limits

- Removing a range writes a tombstone for each element, so one request removes about 100,000. The plan was a bound in the head, which merges would have to obey.
  `LTRIM` avoids that by rewriting what it keeps if that is less.
- `RENAME` writes every element, since rows are stored under their key's name.
