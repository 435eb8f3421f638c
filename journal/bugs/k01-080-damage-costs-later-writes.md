# K1: damage in the only current log costs all later writes

Rank 1, after several faults. Partly fixed. A known issue of 0.8.0, found by a developer, a model. The partition refuses until an operator accepts the loss.

**Cause.** A copy is a state and the unbroken series of changes after it. Loading stopped at the first gap, since the replication layer has no way to hold a log with a hole.

**Fix.** Rule D8. The copy still ends at the gap, so peers repair it as before, and a fault that passes costs nothing. But loading reads on, leaves out what was aborted or rolled back, and makes each later write in a fork of the table. It keeps the difference, as changes.

- If the copy is elected by force, it logs them with its branch record, in one frame. The epoch is established only at the last of them. Until then nothing is answered, no peer is proven or in step, and so no handover or election can leave a part behind.
- It takes no stream before that frame is synced. Otherwise a peer with a part would outrank it after a crash.
- A forced election prefers it to a stale copy with a longer unbroken log, if it has more committed changes than that has records, and has not lost its checkpoints.
- A layer without a run is read past its bad records in the same way. An empty copy that stands in for unreadable layers salvages all that follows them.

| Option | Verdict |
|---|---|
| Apply the later writes while loading | The copy would differ from its peers at the same seqno, and they may yet repair it by their log. |
| A command that replays them afterwards | It would race the first new sales. |
| Parity for the log | It moves the case to one more sector, and costs every write. |
| The table writes them in steps, and answers `LOADING` | Built first ([what it lost](new-hand-over-cuts-the-salvage.md)), and deleted. |
| The same, but refusing handovers, with a replicated mark | A failover would leave a partition that is closed until that node returns, and a new kind of state. The election's rules already say that. |
| Leave out each change that edits a key | Built first ([what it lost](new-salvage-drops-a-confirmed-hold.md)). |
| Log every later change anew | Every damaged start would hold the rest of its log in memory, up to a gigabyte, though peers nearly always repair it. |
| **The difference, with the branch record** | Built. The write path is unchanged, and each request tests one field less. |

| Three nodes, one bad byte | Lost before | Now |
|---|---|---|
| 200,000 later keys | 101,432 | 0 |
| 100,000, and the active is killed after 20 ms | 83,616 | 0 |
| 20,000, and a stale copy has the gap | 20,000 | 0 |

**Tests.** `a_gap_in_the_only_log_costs_only_its_own_writes`, `a_gap_in_the_only_current_log_of_three_costs_no_later_write` and `a_checkpoint_that_cannot_be_read_costs_none_of_the_later_writes` run real nodes. `every_key_that_the_gap_did_not_write_is_right_and_the_others_are_sound` has 400 random logs of all types. `scenarios/salvage.rs` crashes the active in each millisecond. The layers' tests are in `bad_layers.rs`.

**Cost.** A forced partition can hold a state that never was: a later write is kept, and an earlier one in the gap is not. Observers get the difference, and not the transactions. Until it is repaired, a damaged copy holds that difference in memory, outside the node's count. An election's answer has one more optional field.

**What is left.**

- The gap's own writes, which is [a limit](../bad-blocks.md#why-they-cannot-be-kept). A gap is a whole frame or record. If a stale copy has them, the election keeps either those or the later ones, whichever are more.
- A copy that has begun to catch up gives up its salvage, which fits only the log that it was made for. If its source is then lost for good, so are the writes that it had yet to get. That takes the damage, and the loss of both other copies within the repair. `a_repair_that_is_cut_short_costs_none_of_the_salvage` is expected to fail. To fix it, the copy would have to keep the old files until it has caught up, and salvage again from its new end.
- A copy whose manifest or whole checkpoint file is gone has nothing to read on from.
- If the gap is within a snapshot, the chunks before it are lost too (`a_gap_within_a_snapshot_costs_only_its_own_chunks` is expected to fail). So is a whole snapshot that arrived as a file, after a bad layer.
- If the copy's new log goes bad too while it waits, and the old one has been set aside, the old one is not read.

A tester found [three more ways](new-salvage-leaves-out-parts-of-the-log.md), which are fixed.
