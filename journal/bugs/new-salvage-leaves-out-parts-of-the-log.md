# The salvage left out snapshots, closed sites, and all after an earlier repair

Rank 1, after several faults. Fixed.

**Found by** a tester, a model, in the fix of [K1](k01-080-damage-costs-later-writes.md). Each case has one bad byte in the only log, and a forced election.

| How it showed | Cause | Fix |
|---|---|---|
| The copy had been away after the spot that went bad. All 2,000 sales that it had caught up on were lost. | Only records were read. | A partial snapshot's items are salvaged, once it has ended. At a whole one the copy simply goes on, since that needs nothing from before. |
| A standby whose source was lost sold 2,000 seats again. A replaced site listed none of its 2,000 lost writes. | A site that did not sell salvaged nothing. We had counted on its source. | It salvages as any other. A standby's place becomes one that is in no log, so it can be promoted, and a follower copies it again. A parcel that is half unpacked at the log's end is left out. |
| A second bad byte, before one that had been repaired, cost all later writes. | Reading stopped at a stretch that had been given up. | It reads on. That stretch is left out if the copy has gone on since, and otherwise salvaged. |

To keep the standby's old place would have spared the copying. But the follower would then replay old changes over newer keys, and a promotion in the midst of that would sell from a mixture.

**Cost.** A standby that is forced after damage to its log is copied whole.

**Tests.** `a_gap_costs_none_of_what_the_copy_caught_up_on_by_a_snapshot`, `a_copy_goes_on_from_a_whole_snapshot_that_follows_its_gap`, `a_second_gap_before_the_first_costs_only_its_own_writes`, and those in `tests/standby/bad_logs.rs`.
