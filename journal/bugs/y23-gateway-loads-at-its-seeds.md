# Y23, and a part of Y8: a gateway loads functions through its seeds, with a thread for each

Rank 2. Fixed.

Loads failed once the seeds were gone, and went to the old site after a switchover. 1,000 loads at once took a gateway to 3 GiB.

**Found by** three independent testers (models).

**Cause.** Each load got a thread, which fetched the whole status from the seeds.

**Fix.** A gateway has one editor, as a node has. It asks the live members in the chart, and sends the edits that wait as one order. They count against the port's budget for requests. The 1,000 loads take 9 MiB.

**Cost.** A gateway of this version needs nodes of this version.

**Test.** `a_gateway_loads_a_library_without_its_seed` and `a_crowd_of_loads_is_served_and_keeps_no_admin_out` in `tests/gateway/edits.rs`.
