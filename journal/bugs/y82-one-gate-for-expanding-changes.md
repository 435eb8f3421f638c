# Y82: renewing large values' expiries stops other partitions

Rank 2. Fixed.

**Found by** a tester (a model). Eight connections pipelined `PEXPIRE` on values of 4 MB. A buyer in another partition then had no write for 4 to 6 s, after a `PERSIST` of 1 kB. That broke the promise that one partition's trouble stays its own.

**Cause.** A replica takes changes that [expand](new-small-changes-load-large-values.md) only while its tables' backlog is short. That was one gate for the node. Every such change waited there, however small. The lowest partition was woken first, took all the room, and could take more without waiting again.

**Fix.** An expansion of up to 64 KiB goes whenever other changes do. Larger ones wait in a line, and each partition takes one piece in its turn. The line also gets a turn for each 16 MiB of work that is done, so a bulk load slows it and cannot stop it.

Equal turns alone made things worse on a replica with little memory. In [Y6](y06-replica-hoards-deferred-changes.md)'s script, 16 partitions had 256 MB of values beside a limit of 128, and each turn loaded them again. The replica was not in step 60 s after the load, in 2 runs of 2, where the unfair gate took 6 s.
So once memory has been overrun, each waiter gets four turns, and the one that has had the most then goes on, for up to 8 GiB of work. That took 7 s.

| Option | Judgement (on paper) |
|---|---|
| Only let small ones pass | A seat map of 100 KB, or a batch of a hundred sales, would still starve. |
| Only take turns | A sale would wait for a large value from each other partition, and for good behind one whose reads hang. |
| A gate for each table | 4,096 tables with a value of 8 MB each are not bounded. |

**Cost.** `State::has_room_to_expand`, in the replication library, now takes the size.

**Tests.** `large_values_that_wait_to_be_loaded_hold_up_no_sale_in_another_partition` on real nodes, and those of `crates/node/src/remote/expansion.rs`.
