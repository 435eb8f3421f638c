# Y45: a gateway's waiters spin once one is served

Rank 2, fixed. A tester, a model, found it.

**How it showed.** 100 workers waited, and one job came. The gateway's use went from 0.06 to 0.7 cores, and stayed there.

**Cause.** Waiters also stood in lines of the gateway's own. One that left marked the next as due, which only a table's evaluation undoes, and a gateway has no table.

**Fix.** They stand only in the nodes' lines.

**Test.** `waiters_send_nothing_more_after_one_of_them_is_served`.

**Cost.** None.
