# Four tests of real nodes failed on a machine that stalled

Rank 3. Partly fixed.

Four tests of real nodes failed now and then under heavy load, and three still can. The nodes did what the manual says in every case.

**Found by** developers (models). We then ran the tests on crowded cores, and stopped their processes for moments.

| Test | Cause | Fix |
|---|---|---|
| `slow_scripts_on_many_partitions` | Its crowd took a script that met the limit of 50 ms for a failure. The script takes 14 ms at best and 27 ms on a busy machine. A thread's CPU clock can also count interrupts and a host's stalls, which is the likely rest. We did not see it fail again. | We let a crowd resend ten such scripts, and undid that, since it loosened the test. Its scripts [now have a longer limit](../steady-tests.md#the-two-named-flakes). |
| `a_loader_that_outruns_the_links_delays_only_itself`, `a_hot_tag_that_fills_its_links_stays_where_it_is` | A write that was admitted in time committed late, and was `AMBIGUOUS`. That was 3 runs of 80, all in one minute of far more work than cores. Stopping the test and its nodes for 900 ms did the same, and 600 ms did not. | The tests of sick nodes take turns, and these two run alone. They had shared a disk and their proxies' threads with 18 others. |
| `a_client_that_reads_slowly_is_not_closed_when_another_needs_the_memory` | A signal interrupted its `peek`, so it panicked with the wrong message. | It peeks again. |

**What is left.** A host's stall may still stop a script. The two tests of full links still fail if the machine stalls for most of a second, or if one node stalls often enough to be called slow. To allow that would hide the bugs that they guard against.
CI runs these tests [on cores of their own](../quick-ci.md), and apart from those that fill the disk. The simulator checks the loader's promise on its own clock, in `a_loader_that_outruns_the_uplink_delays_only_itself`.

**Cost.** The tests of sick nodes take longer.
