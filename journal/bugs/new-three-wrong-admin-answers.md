# Three admin commands said what was not so

Rank 3. Fixed.

**Found by** a tester, a model, on real processes.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Just after a start of all nodes, `move 2` said "there is no node 2". | A node named the leader before any had the map. | Commands that wait for a leader also wait for the map. | `a_command_just_after_a_start_of_all_waits_for_the_map` |
| `mend` exited with 0 while the failed active's node was down. | It counted only the failed copies that running nodes reported. | It fails while any partition has no active. | `mend_fails_while_the_failed_actives_node_is_down` |
| Beside a waiting rebuild, `rebalance --cancel` undid two changes of preference, and so preferred the lost rack. | The former policy was saved only when no move remained. | Each change saves the former preference. That waits for cluster version 2, since all members must build the same map. | `cancelling_brings_back_the_last_preference_but_one` |

**Cost.** `mend` waits up to 10 s for any election, and not only for those of failed copies.
