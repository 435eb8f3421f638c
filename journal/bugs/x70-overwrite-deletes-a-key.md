# X70: `import --overwrite` deleted a key that it did not bring

Rank 1. Fixed.

With `--skip-unsupported`, a list whose last element was too large was reported as left out, and the cluster's key of that name was gone.
And a second import of a set of 10 million members, larger than memory, got `TRYAGAIN` until it gave up, with the set gone.

**Found by** testers, models, on real processes.

**Cause.** A collection's first part replaces the key, and two things could stop the later ones at every try. `--skip-unsupported` has no checking pass, so an element
was judged only when its turn came. And a part of 256 KiB can have 30,000 rows, for each of which a node may read a block: more than waiting requests may hold.

**Fix.** Without a checking pass, a collection that is not read in one go, at 8 MiB, is first read through and judged. And a part after the first has at most 4,096 rows.

Building the new collection under another name would keep the old one through an interruption too. It was not built: a key's rows are stored under its name, so the swap would copy them all.

**Cost.** With `--skip-unsupported`, large collections are read twice. One of short members takes up to eight times the round trips.

**A second fix.** With the smaller parts, the second import of that set had not ended after 110 s. For each member, the node read the block of the replaced set
that had it, and only then saw that this run no longer counted. It now passes over such runs before it reads. That import then took 80 s, in one run on three busy cores.

**Limit.** After an interrupted import, a collection that it was replacing is absent until the rerun.

**Tests.** `a_valkey_list_that_is_left_out_for_its_last_element_replaces_nothing` in `tests/import/refusals.rs`, and `short_members_and_deadlines_are_restored_a_few_thousand_at_a_time`
in `tests/backup/large_values.rs`. The second counts parts, and its data fits in memory.
`a_collection_that_is_filled_again_reads_none_of_the_one_that_it_replaced` in `seats/tests/commands/on_disk.rs` counts reads.
