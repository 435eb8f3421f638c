# A switchover moves an expiry by the link's delay

Open.

`PEXPIRETIME` differs by 1 to 4 ms between the sites.

**Found by** the [promise check](../promise-check.md#the-repeat), by a model.

**Cause.** The difference between the sites' clocks is measured over the link, and rounded so that no hold ends early.

**What was considered.** [Pending jobs](y70-switchover-ages-pending-jobs.md) keep their exact times if the clocks agree within the measurement's doubt. For a deadline that would end holds early by up to that doubt, whenever the standby's clock leads by less. So a key needs two times, the stated one and the one that counts, in every format that has an expiry. Neither was built.

**Test.** `a_standby_has_the_same_expiry_to_the_millisecond`, which is expected to fail.
