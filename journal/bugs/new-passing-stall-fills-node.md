# A stall of a second makes a returning node pass its memory limit for good

Rank 2. Fixed.

With [sizes in the map](../sizes-in-the-map.md), partitions no longer outgrow the limit of a node that is away. The rest of this page still holds for a node that returns with too small a disk or a lower limit, or after `rebuild_delay`. The manual states that as a limit.

While a returning node lacks the memory for a copy, a pause of about a second in another copy's process makes it take that copy all the same. It is then over its limit,
and all its partitions refuse writes that take memory until keys are deleted or its limit is raised.

At first a short stall of a disk did that too, and so did a node that was called slow.

**Found by** CI, where `a_node_that_returns_takes_no_more_than_it_has_room_for` failed once. No release had it. The failure's message was lost, so that this was its cause is an inference.

| What we did to make that test fail | Failed |
|---|---|
| Busy cores, free cores, a folder in memory, or beside the tests that write most | 0 of 228 runs |
| 30 ms added to each sync, or all disks stalled for 0.4 s in every 1.3 s | 0 of 32 |
| All disks stalled for 1 s in every 3.1 s | 2 of 16 |
| For 1.5 s in every 3.7 s | 2 of 25, and 0 of 25 with the fix |

**Cause.** [An earlier fix](new-declined-copy-and-hung-disk.md) made a copy needed once another had not synced for 750 ms, or was slow, and two such offers in a row forced it.
That traded a second's wait in one partition for a lasting refusal in many. We had listed it as a cost, and misjudged how common such a stall is.

**Fix.** A copy declines twelve needed offers, which takes about 3 s. They are counted and not timed, so a stall that stops the declining node too does not use them up. A slow
node makes no copy needed, since it still commits. After a death nothing changes: the election makes the copy a witness, and it catches up at once.

**Cost.** Beside a declined copy, a hung disk stops the partition's writes 3 s longer, a clean stop takes that much longer, and a slow node slows the partition for as long as it is slow.

That fix had [a fault of its own](new-late-disk-stops-declined-partition.md).

**What is left.** The same tester paused the other replica for 1 s, and the node took the copy in 5 runs of 5. The controller lets the copy count once the active has lacked a majority for 400 ms, and so does
the election if the replica is declared dead. A copy that counts must be proven, or [a later failover hangs](new-declined-copy-blocks-failover.md). Not letting a declined copy count would move the
threshold only as far as that death. Making it stop counting afterwards needs a new rule for shrinking the witnesses, on which safety rests, so we did not build it.

**A disk's stall.** Another tester (a model) saw stalls of 2.5 to 2.8 s do the same, in 2 runs of 8 on busy cores, and never one of 2 s or less, in 7. Twelve back-offs take 3.07 s, so either the busy cores made the stall longer
or it is this same path. That was not traced.

**A second way for the test to fail,** found by reading. It filled the partitions without waiting for the killed node to be left out. Until then an active keeps up to 32 MiB of records
for it, and sends them with no offer. That is within the memory bound, but more than the test's whole limit. The test now waits. The test beside it that saturates the disk now runs alone.

**The test failed in CI once more,** and its message was lost again. We ran it with 8 s of watching in place of 90, and stalled all syncs:

| Stall | Failed |
|---|---|
| 1.8 s in every 4.3 s, or 1.2 s in every 1.5 s | 0 of 65 runs |
| 4 s in every 5.7 s | 1 of 60 |
| 2.9 s in every 3.3 s | 26 of 60 |

In 13 of those 27, the node took both copies. We did not trace whether twelve needed offers or the controller forced it. The other 14 were [a passing `OOM`](new-return-brings-passing-oom.md).
So the tests in which a copy declines now keep their folders in `/dev/shm`, where they meet only their own faults. The system is unchanged.

**A third way, with no stall.** In CI for 0.8.0 a returning node declined one copy, and then took both. A catch-up by records gave up its reservation with its last record, but shards told their tables' sizes only when pinged.
A retry in between found the room free. That run's log fits this, and does not prove it: 72 repeats passed. With sizes told only every 3 s, the test failed 8 runs of 8. A shard now also tells a size with each megabyte that it has applied, and those 8 pass.

**Tests.** `a_copy_without_room_stays_behind_through_stalls_that_pass_but_not_one_that_lasts` in `crates/replication/tests/scenarios/offers.rs`, and
`a_stall_of_another_copy_that_passes_does_not_fill_the_node` in `tests/memory/declined.rs`. Both fail without the fix.
`partitions_stop_at_the_limit_of_a_node_that_is_away_so_that_no_later_fault_overfills_it` in `tests/memory/uncounted.rs` checks that nothing is left to decline.
