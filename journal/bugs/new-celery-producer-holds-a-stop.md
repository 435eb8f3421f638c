# A Celery producer held a gateway's stop for 20 s

Rank 3. Fixed. A tester, a model, found it in the fix of [Y30](y30-stop-drops-replies.md).

**How it showed.** With a named user and a result backend, a gateway's stop took its whole deadline.

**Cause,** by reading. The producer's subscriber sends without reading. The port's own questions about its user's rules name no key, and so passed for a `PUBLISH` whose reply must be read. Each later request renewed the wait.

**Fix.** Such a question does not count as a write. The tester's stop now takes 6 s.

**Test.** None of our own. Only the tester's script has shown it.

**Cost.** None.
