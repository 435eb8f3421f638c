# Y38: a drain throws away large popped jobs

Rank 1, fixed. A tester, a model, found it.

**How it showed.** Workers popped jobs of 1 MB over 400 Mbit/s while their node was drained. 7 or 8 got `AMBIGUOUS`, and those jobs were gone.

**Cause.** 100 ms after a move, the gateway asks the new active what has run. That keeps no reply over 64 KiB, so the gateway gave up, while the old active's reply was still on its way.

**Fix.** If a fence cannot give a reply, the gateway waits for the node's own answer, for as long as that link lives.

**Test.** `a_long_reply_that_is_still_on_its_way_after_a_move_is_awaited`.

**Cost.** If the old active hangs, `AMBIGUOUS` comes when its link ends, after 3 s.

**The remainder, also fixed.** A node's death, or a broken link, still lost such a reply. A write now logs its long reply too, up to 15 MiB for each gateway thread and partition. Copies keep it in memory, within the same bound for the node, and leave it out of their state, which must fit in one chunk. `a_long_job_that_was_popped_as_its_link_broke_is_recovered` pops 100 kB and 8 MB.

Through a gateway, a pop of over 64 KiB now writes the job to the log once more. The other way was to show the gateway the reply first, and pop only if it is still the same. That logs nothing, but ten workers would each fetch the same job, and a random reply would never match.

**What is left.** A copy that has since restarted, taken a snapshot or run out of room may lack the reply. The client is then told `AMBIGUOUS`.
