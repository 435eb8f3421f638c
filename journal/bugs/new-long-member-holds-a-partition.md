# One transaction of `ZLEXCOUNT`s held a partition for 12 s

Rank 2. Fixed.

A sorted set had one member of 4 MB, and a transaction had 400,000 `ZLEXCOUNT`s. No other client could write to that slot meanwhile.

**Found by** a tester of clients, a model.

**Cause.** A profile showed `memcmp`: a walk compares each row that it meets with the next row of every layer, its own included. The member was in neither the request nor the reply, so nothing charged for it.
Any command that passes a long name did the same, such as `ZRANGE z 1 1`.

**Fix.** Walks and searches by rank add up the long names that they meet, and a transaction is charged for them before its next command.
Not comparing a row with itself would have cured only that script: a deleted member is compared with its tombstone.

**Cost.** A transaction that passes 1 GiB of long names is refused.

**Test.** `a_long_member_that_commands_only_pass_counts_as_a_transactions_work`.
