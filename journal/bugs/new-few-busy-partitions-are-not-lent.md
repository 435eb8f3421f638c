# A node whose load lies in a few partitions lends none of them

Rank 2. Fixed. It was in no release.

**Found by** a tester (a model). 300 connections sent pipelines to two to six partitions of one node, which refused thousands of requests a second beside two idle peers. It lent nothing for 25 s. With nine partitions or more it did, and so did 0.8.0.

**Cause.** There were two.

- A round gets all of its time while it writes a copy of 8 MiB or more. The size of its last image was never cleared, so an idle node showed a debt of 100% until its next round. Nine partitions made each copy smaller than that. A node in debt has no room but its idle time, which the machine's other programs had taken. The same false debt slowed moves, and the return of actives.
- A peer that answers at once is taken to have room for 0.9 of a mean node. Of three nodes, that is less than one of two or three equal partitions.

**Fix.** The size is cleared with the image. And if nothing else fits, a busy node lends one heavy partition of which half fits, provided that its taker ends no busier than itself.

**Tests.** `a_round_that_ends_with_a_large_copy_leaves_no_debt` and `a_few_equally_busy_partitions_are_spread_over_peers_that_answer_at_once`.

**Cost.** A taker can get up to twice the room that it has shown.
