# One small request took gigabytes, or a partition for 10 s

Rank 1. Fixed.

`XACK` with a long group's name and 60,000 ids stopped nodes in turn. `XCLAIM` of that shape, and a transaction of failing `INCRBYFLOAT`s, shut others out of the partition.

**Found by** a tester of commands, a model.

**Cause.** The name was copied for each id or key, and a number was parsed, with no charge to the request's work.

**Fix.** Every loop of a stream command charges the names that it uses, and a parse is charged before it is done. A waiter's keys share one copy of the group's name.
A limit on names would have been shorter, but groups that 0.6.0 stored could then not have been read.

**Cost.** A request of tens of thousands of ids meets the limit on work slightly sooner.

**Tests.** `a_long_name_counts_as_work_each_time_that_a_stream_command_uses_it` and `parsing_a_number_counts_as_work_even_if_the_command_then_fails`.
