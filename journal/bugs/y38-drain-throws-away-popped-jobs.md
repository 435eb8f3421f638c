# Y38: a drain throws away large popped jobs

Rank 1, fixed. A tester, a model, found it.

**How it showed.** Workers popped jobs of 1 MB over 400 Mbit/s while their node was drained. 7 or 8 got `AMBIGUOUS`, and those jobs were gone.

**Cause.** 100 ms after a move, the gateway asks the new active what has run. That keeps no reply over 64 KiB, so the gateway gave up, while the old active's reply was still on its way.

**Fix.** If a fence cannot give a reply, the gateway waits for the node's own answer, for as long as that link lives.

**Test.** `a_long_reply_that_is_still_on_its_way_after_a_move_is_awaited`.

**Cost.** If the old active hangs, `AMBIGUOUS` comes when its link ends, after 3 s.

**What is left.** A node's death, or a broken link, can still lose such a reply. The client is told `AMBIGUOUS`.
