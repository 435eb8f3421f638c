# Y86: a far node catches up only 16 streams at a time

Rank 3. Fixed.

**Found by** a tester (a model). One node of an empty cluster of 16,384 partitions restarted, 70 ms from its peers. The cluster was healthy after 80 s, against 13 s with no delay.

**Cause.** A link offered 16 catch-ups at a time at any distance, and each takes two round trips however small it is.

**Fix.** It offers 16 more for each 5 ms of its shortest round trip, up to 512. The bound on their bytes is the same, and the consumer still takes each offer only if it has room.

The tester proposed to send tiny catch-ups with no offer. But the offer is what lets a full node decline, and a small record can stand for a large value. Sparing only copies that lack nothing but a branch record would be safe, and would help only idle partitions.

**Cost.** A far link goes through a longer list for each offer.

**Test.** `a_far_node_catches_up_many_small_streams_at_a_time`, where 1,024 streams took 132 round trips before.
