# A handover went on waiting for a successor that was called slow

Rank 2. Fixed. It was not shown on real processes.

**Found by** the data simulator, in about one seed of 7,000, such as 7000 and 29074 at `82cbdcbd`. A model traced it.

**How it showed.** With one slow disk and no other fault, a request got `TRYAGAIN`.

**Cause.** The node was called well again, and two handovers back to it ran out of time. It was called slow just after the third began, but that one kept the partition paused for its full second.
The simulator leaves at most 400 ms between attempts, and production seconds, so there it would be a needless pause and no refusal.

**Fix.** A handover is withdrawn as soon as its successor is called slow. None would have been begun then.

**Cost.** None known.

**Test.** `a_handover_is_withdrawn_as_soon_as_its_successor_is_called_slow`.
