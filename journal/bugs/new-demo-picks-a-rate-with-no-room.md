# `demo` chose a rate that left no room for its rebalance

Rank 3. Partly fixed. No answer was wrong.

At 620,000 writes/s the nodes were 40 to 170 ms behind from the start. The rebalance then took 46 s, 232,792 requests failed, and so did the demo.

**Found by** CI.

**Cause.** The demo halves its rate only if the nodes are over 100 ms behind. They were 86 ms behind when it looked, which is already saturated. With room they are about 9 ms behind.
We did not trace why the machine was so slow, or rule out that `1c25f71d` would have done better. One run just before that commit began alike, and its rebalance took 27 s.

**Fix.** It halves the rate from 30 ms on. That lightens the demo's load on a saturated machine, and no second reader has checked the change.

**Test.** None but the demo itself.

**What is left.** A rebalance at a rate that the nodes can only just carry still overloads them.
