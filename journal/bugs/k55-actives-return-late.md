# After a crash loop, a node gets its actives back only after 64 s

Rank 2. Fixed.

The promise is 60 s, and `status` did not name the node. After relapses into slowness the wait was up to 512 s.

**Found by** the project's own promise check (a model).

**Cause.** The waits doubled five and eight times, from 2 s.

**Fix.** Both stop at 32 s. `status` names a node that waits for its actives.

**Cost.** A node that is well only while it has no actives now disturbs its partitions about every 40 s, and not every 9 minutes. `drain` ends that.

**Test.** `however_often_a_node_has_died_its_actives_are_back_in_33_s` and `each_relapse_doubles_the_wait_for_the_actives_up_to_32_s`, in `crates/cluster/tests/cluster`.
