# Small differences from Valkey

Rank 3. Fixed.

**Found by** testers of commands and of records, models.

| What | Cause | Fix |
|---|---|---|
| `bit` on numbers from 2^51 on | We took the integer's lowest bits. | Take those of the same sum as Valkey. |
| `redis.sha1hex(false)` failed | It took only strings. | Other values count as empty. |
| `cmsgpack` on -0 and on integers from 2^63 on | We kept the sign, and the size. | Go through a signed integer. |
| `pcall` unwrapped any `err` field | | Only a string or a number. |
| A big number kept its line breaks in RESP2 | | They become spaces. |
| A score's bound could start with a space | | It is refused. |
| `NOGROUP` cut names at 128 bytes, and changed binary ones | Errors were text. | They are bytes, and it quotes names whole. |
| A seed gave other random numbers | Another generator | Use `lrand48`, and round the bounds toward 0. |
| Ids and cursors could not start with a space | | Parse them as `strtoull` does. |
| Five Lua functions took extra arguments | | They refuse any but nil. |
| `keyspace_hits` counted 315 for 300 large reads | A read that found no room for its reply counted again. | The node tells the table when a result is kept. |
| Ids and cursors went on past a NUL | | They end there. |
| `math.random` took seeds and bounds past 32 bits | | Convert them as C does on x86-64. |
| `redis.log` took any arguments | | It checks them. |
| `MSETEX` with a past time sent `expired` itself | A write with a past expiry was a deletion. | Store the key, for the next read or the search to find. |
| A group that was made again lacked its waiting consumers | Nothing woke them. And waking was not enough, since an attempt that found nothing did not run its command. | Both |

One stays, in the manual's table and in the differential test: `XGROUP SETID` serves blocked readers. On Valkey they sleep beside entries that they could take, which rule W8 forbids.

**Cost.** A script that stored a hash made with `bit` from such large numbers now computes another one. So does a seeded draw, and `math.random` has 31 bits, as on Valkey.

**Tests.** Those of `unlike_valkey.rs`, and `a_read_that_waits_for_room_for_its_reply_is_one_hit`.
