# Requests on large collections are refused too soon

**Found by** testers of the commands, models.

| Rank | How it showed | Cause | Fix |
|---|---|---|---|
| 3 | `RENAME` of 60,000 expiring fields met the limit on work | A field was charged as two written elements | It is charged as one, like a sorted set's member, which also has several rows. |
| 3 | So did `XREADGROUP` of 75,000 entries | Each was charged as a lookup too, though it is read in order | That charge is gone. |
| 2 | `HLEN` got `TRYAGAIN` until the paced search had deleted all but 10,000 overdue fields | The refused request listed 10,000, and deleted none | In part: it deletes them, so each resend gets further. |

**What remained.** The first tries were still refused, until the node [came to repeat them itself](y32-refusals-were-text.md). A field that a reply leaves out must be logged as gone, since time can go back, and one change has no room for any number of them.
Not tried: a time in the hash's head up to which its fields count as deleted. Every reader of rows, `tail` and backups included, would have to know of it.

**Cost.** The largest `RENAME` writes half as many rows again as that of a sorted set.

**Tests.** `a_hash_whose_fields_expire_can_be_renamed_at_the_same_size_as_another`, `a_group_can_read_about_as_many_entries_as_a_request_may_write` and `each_refused_count_of_a_hash_deletes_some_of_its_overdue_fields`.
