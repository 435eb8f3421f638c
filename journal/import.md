# Importing from Valkey

An operator who moves in needs every hold with its expiry time, and must hear of whatever is left behind. The source may be
a managed service, and may still be serving reads.

## How to read the source

| Option | Verdict |
|---|---|
| Pose as a replica | A true snapshot, and it could follow changes. But managed services forbid `PSYNC`, it forks the source, and we would have to parse every version's RDB encodings and write commands. |
| `DUMP` each key | One command a key, but the same encodings. |
| A Lua script for each page | It blocks the source, and needs rights that a read-only user lacks. |
| `SCAN` and plain reads | Chosen. It is exact only while nobody writes, so the cut-over stops writes, and `import` warns if the source's count of changes moved. |

## Two scans

Failing at the first list would name one type, and leave half a copy in a store that has no `FLUSHALL`. So a first scan
only checks. It took 2.9 s of an import of 10 s, and `--skip-unsupported` does without it.

A pipeline of 1,000 `GET`s could make the source buffer 8 GB. So lengths are asked first, with `STRLEN`, whose `WRONGTYPE`
also saves a `TYPE` for each string. Hashes are read with `HSCAN`, 64 at a time, and given up once they pass the limit.

Two losses would have been silent: hash fields with their own expiry, and a source whose clock is behind, so that its
holds would end early here. Both are refused.

## Measured

Six million strings, three nodes, and everything on one 32-core machine that was shared with builds and tests.

| Reads | Primaries | Load | Keys/s in three runs | A primary's user CPU, for all three and a dry run |
|---|---|---|---|---|
| `GET` | 3 | 40 | 467,000, 482,000, 595,000 | 23 s |
| `MGET` for each slot | 3 | 80 | 336,000, 413,000, 422,000 | 20 s |
| The same | 3 | 55 | 647,000, 625,000, 465,000 | 25 s |
| The same | 6 | 85 | 470,000, 454,000, 539,000 | 10 s |

The load decides more than the choice of command does, so the gain of `MGET` is not proven. The aim of 500,000 keys/s was met in
some of these runs only. On an idle machine the same code meets it [with room to spare](earlier-figures.md#import). The importer itself takes about 1.4 µs a key, over all its threads.

## The newest servers

| Server | What 0.7.0 did | Now |
|---|---|---|
| Redis 8.12 lets set members expire | It imported them to last for ever, with no warning. | It asks `SPEXPIRETIME` where that exists, and refuses such sets. |
| Valkey 9.2 counts expiries as changes | Four of five imports of a source that stood still failed. | If keys expired too, it goes by the commands that ran. |
| Redis 8.8 moves whole slots, and shows no brackets | The rehearsal passed, and the import failed with a wrong cause. | It reads `CLUSTER INFO`, but only from such a server, so older ACL users still do for others. |

We wanted one rule for any type that may gain deadlines: refuse if the server counts more keys with them than the scan met. But it also counts keys whose overdue fields a scan no longer shows, so that would refuse sound sources, with no remedy.

The tests have Valkey 9.0 play each server behind a translator, and all three fail on the old code. Only the third was also run against the real server. The first follows Redis's manual.
