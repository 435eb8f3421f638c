# Small differences from Valkey

Rank 3. Fixed, but for the numbers that follow `math.randomseed`.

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
| `keyspace_hits` counted 315 for 300 large reads | A read that found no room for its reply counted again. | The node tells the table when a result is kept. |

**Cost.** A script that stored a hash made with `bit` from such large numbers now computes another one.

**Tests.** Those of `unlike_valkey.rs`, and `a_read_that_waits_for_room_for_its_reply_is_one_hit`. `a_seed_gives_the_same_random_numbers` is still expected to fail.
