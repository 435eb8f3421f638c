# K1: damage in the only current log costs all later writes

Rank 1, after several faults. Partly fixed. A known issue of 0.8.0, found by a developer, a model. The partition refuses until an operator accepts the loss.

**Cause.** A copy is a state and the unbroken series of changes after it. Loading stopped at the first gap, since the replication layer has no way to hold a log with a hole.

**Fix.** Rule D8. The copy still ends at the gap, so peers repair it as before, and a fault that passes costs nothing. But loading reads on, leaves out what was aborted or rolled back, and keeps each key's last whole value in memory. Each later start does so again from the files that were set aside.
If a forced election goes on from exactly that log's end, the table writes those keys as new changes, and answers `LOADING` meanwhile. After any other election it drops them.

Strings, new small hashes, deletions, and the expiries of those keys are kept. So are holds that were taken after the gap, and their confirmations. But any of these can still be lost, as listed below.

| Option | Verdict |
|---|---|
| Go on after the gap, and apply what comes | An edit builds on a value that the gap may have replaced. The result would be a value that no client wrote. |
| Apply the whole writes while loading | The copy would differ from its peers at the same seqno, and they may yet repair it by their log. |
| A command that replays them afterwards | It would race the first new sales. |
| Parity for the log | It moves the case to one more sector, and costs every write. |
| Keep the whole writes of a change that also has edits | Our first plan. `RENAME` of a list is a deletion and an edit, so the list would vanish. Such a change is left out whole. |
| **New changes, before the forced partition opens** | Built. The log's write path is unchanged. |

**Tests.** `a_gap_in_the_only_log_costs_none_of_the_keys_that_were_written_whole_after_it` runs a real node, also with restarts before the election. `a_copy_that_its_peers_repair_writes_nothing_of_what_followed_its_gap`, `only_a_forced_election_that_goes_on_from_the_gap_writes_the_keys` and the test of `Salvage` check that nothing else comes back.

**Cost.** A forced partition can now hold a state that never was: a later write is kept, and an earlier one in the gap is not. Until it is repaired, a damaged copy holds those keys in memory, outside the node's count. Each request tests one more field.

**What is left.**

- The gap's own writes, which is [a limit](../bad-blocks.md#why-they-cannot-be-kept).
- Later changes that edit a hash or collection, with the rest of their transaction. Those on a key that was made after the gap could be kept too.
- [A new expiry of an older key](new-salvage-drops-a-confirmed-hold.md), with the rest of its transaction.
- The keys that are not yet written if the active fails or [moves](new-hand-over-cuts-the-salvage.md) meanwhile. On three nodes that was half of them, with no further fault.
- All of them, if another copy wins the election.
- A copy whose first layer is bad and has no run. `two_bad_sectors_of_a_layer_without_a_run_do_not_cost_its_copy` is expected to fail.
