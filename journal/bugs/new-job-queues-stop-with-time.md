# Doubt about the Unix time stopped job queues

Rank 4. Fixed while either kind of clock agrees. While neither does, no answer is right.

**Found by** a model that read the manual.

**How it showed.** Beside a dead node, one wall clock that was off by 100 ms made `XADD *`, `XREADGROUP`, `XPENDING` and the claims answer `TRYAGAIN`.

**Cause.** They asked for the time as `TIME` does, which needs most wall clocks to agree. But an id or an idle time starts and ends no hold.

**Fix.** They go by most steady clocks plus the map's lag. With right clocks that is the same time.
The first version forgot that a request can be overtaken, and would have given it an id from before a `TIME` that had not seen its entry.

**Cost.** Ids take up a step of most wall clocks only once the map has it, which needs a Raft leader.

**A second fix.** After a freeze beside a dead node they still waited for `reset-clock`, though NTP had set the wall clock right. While the steady clocks are apart, they now go by most wall clocks.
That is the time that they would have after either reset.

**What is left.** Until the thawed machine's wall clock is set, both kinds disagree. That looks just like a leap of the other machine, so either time is wrong in one of the two runs:

| Go by | If that is the wrong clock |
|---|---|
| The earlier | Once it is mended, a fresh job seems old. It is claimed from its worker, or `XTRIM MINID` drops it. |
| The later | Ids stay in the future, and nobody can claim a dead worker's job until that time comes. It may be years away. |

**Tests.** The two that begin `a_job_queue_goes_on_by_the_right_time`, and `a_stream_goes_by_most_wall_clocks_while_the_steady_ones_are_apart`. `a_stream_has_a_time_while_two_steady_clocks_are_apart` is expected to fail.
