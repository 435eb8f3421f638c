# X44: a copy is never rebuilt while a trickle of writes goes on

Rank 2, fixed. A tester, a model, found it.

**How it showed.** A failed copy left a node at over 13/16 of its memory limit. With 15 small writes a second elsewhere, it was never rebuilt.

**Cause.** At that level snapshots wait while checkpoints free memory. Any fall of one byte counted as that, so the snapshot that would replace the failed table waited for ever.

**Fix.** Snapshots wait for one whole round and 5 s, by the same rule as [writes at the limit](x84-overload-gives-oom.md).

**Test.** `a_trickle_of_writes_does_not_hold_snapshots_for_ever`.
