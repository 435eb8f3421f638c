# A node with a narrow uplink kept its last active for too long

Rank 3. Fixed.

**Found by** the simulator's scenario of a narrow uplink, when [new messages](../heard-marks.md) redrew its 40 seeds. Two missed the bound of 3 s, by 5 ms and by half a second. It was not shown on real nodes.

| Seed | Cause | Fix |
|---|---|---|
| 18 | The first fall of the weight left one active. The handovers' pauses emptied the queues, so the next report did not blame the network, and the second fall came a round late. | A wait of 100 ms for the network, two rounds after a fall, is enough for the next. |
| 31 | A successor lagged behind the full line for over 1 s. Its handover was withdrawn, and tried again a second later. | An election ends such a handover, as it did when the weight was 0. |

**Cost.** Writes that are still in flight after that second can get `AMBIGUOUS`.

**Test.** `a_node_with_a_narrow_uplink_always_gives_up_its_actives`, unchanged. It shows these causes only while its seeds draw the same runs.
