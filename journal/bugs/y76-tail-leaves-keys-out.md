# Y76: `tail` left keys out, or showed half of one, in silence

Rank 2, fixed. Two testers, both models, found it.

**How it showed.** It printed only database 0. Started again with another `--prefix`, it printed edits of keys that it had never shown. After a killed `import`, it showed part of a list that commands took for absent.

**Cause.** `--database` had a default, the position did not record the filter, and the JSON dropped a collection's unfinished mark.

**Fix.** It prints every database unless one is named. The position records the filter, and refuses a wider one. A position of 0.8.0 goes on with database 0, as it did, and says so.
Each part of an unfinished collection has `"unfinished":true`, and the key is absent until an effect without that.

| Option for the parts | Verdict |
|---|---|
| Hold them back until the last | They may be gigabytes, and may wait a day. They would have to be saved in one step with the position, which a Rust consumer keeps itself. |
| Start the partition again at the last part | A full snapshot for each large key, and changes would be lost to it. |
| **Mark them** | Chosen. |

The tester's replay knows no such mark, so it still counts the parts.

**Tests.** `every_database_is_printed_and_a_collection_that_is_still_being_filled_says_so` and `a_position_goes_on_with_fewer_keys_and_never_with_more`.

**Cost.** A position has one more optional field. A reader that ignores `database` must give `--database 0`.
