# Y73: at one length of a stream's value, `RESTORE` changed data and `export` crashed Valkey

Rank 1, fixed. Three testers, all models, found it.

**How it showed.** With a value of 16,378 or 2,097,146 bytes, `RESTORE` of Valkey 9.1's dump said `OK` and stored `44` for `300`. After an `export`, the first `XRANGE` stopped Valkey 9.1.

**Cause.** Each item of a listpack ends with its size. For a size of 16,383, Valkey 9.1 and Redis 8.8 write two bytes, and other releases three. We skipped three without reading them, and always wrote three.

**Fix.**

- The reader takes both forms, and checks every back length, count of items, ziplist's previous size, entry's count of items, node's count of entries, and kind of node.
- When `export` meets such a value, it has that server dump a stream of its own, in one transaction that deletes it again. It then sends the form that it saw.
- `DUMP` writes the form of Valkey 9.1, whose commands we match.

| Option for `export` | Verdict |
|---|---|
| Go by the server's version | The form changed in 9.1 and back in 9.2, and any fix can be backported. |
| Send such entries by `XADD` | The key would not appear in one step, and its groups and counters would need replaying. |
| Probe before every export | Every user would need `XADD`, `DUMP` and `DEL`. |
| **Probe when it matters** | Chosen. |

**What is left.** `DUMP` cannot know its reader, and no payload suits both. The value has one encoding. The wide form's third byte must be `ff`, which the narrow reader takes for the end of the list.
So `DUMP` of such a stream crashes Valkey 9.0 and 9.2, as Valkey 9.1's own does. The manual says so.

**Tests.** `words_at_each_boundary_of_each_encoding_pass_both_ways_with_valkey` and `the_largest_names_and_the_disputed_lengths_reach_valkey` take any server in `VALKEY_SERVER`.
They passed with Valkey 9.0.3 and 9.1.0, and Redis 7.2, 8.6.2 and 8.8.0. Redis 6.2.6 passed the first, apart from taking our streams. No build of Valkey 9.2 was at hand. `seats/src/rdb/tests.rs` damages each length.

**Cost.** A stream with a value of 16 KB or more is encoded twice by `export`.
