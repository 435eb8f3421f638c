# Y5: expiring fields made sizes wrong both ways

Rank 2. Fixed. Found by two testers, both models. It is the part of K40 about estimates.

**How it showed.** With holds as fields of hashes on disk, 7 MiB of data counted as 62 of a `data_limit` of 64, and writes got `OOM` for good. With a large field beside each hold, 242 MiB counted as 66.

**Cause.** A field's deletion does not read its value, so the hash lost its size. Each copy then took off an average row for each of the field's three rows. The scan that should have mended that gave up beside values of megabytes.

**Fix.** A field's length is kept beside its deadline, the estimates are gone, and every whole merge counts the table. [The decision](../exact-sizes.md) has the options and the costs.

**What is left of K40.** A node that returns with too little room can still be made to take a copy: see [that bug](new-passing-stall-fills-node.md).

**Formats.** The footer has a new field in data folder 7, and the row a value from cluster version 4 on.

**Tests.** `fields_that_expire_on_disk_take_off_their_own_size`, `fields_of_0_8_0_leave_one_guess_and_later_edits_none`, `a_count_mends_a_size_beside_large_values`, `a_size_that_0_8_0_recorded_is_counted_again` and `a_table_that_asks_gets_a_census_of_all_its_runs`.
