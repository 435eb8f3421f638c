# Two halves of a cluster stayed 105 ms apart

Rank 1. Fixed.

**Found by** the data simulator, as seed 60978 of `b7778e03`. A model traced it.

**How it showed.** After several power cuts one node never saved its steady clock, so a restart would have taken up any step.

**Cause.** Three of six steady clocks were about 50 ms behind most wall clocks, and three about 55 ms ahead. Neither is enough for a new lag or a step back, and neither half was a majority.

**Fix.** When all members answer and the halves are over 60 ms apart, the later one goes back to most wall clocks.

**Test.** `two_halves_on_either_side_of_the_wall_clocks_come_together`.
