# X68: a long flush fails in a pipeline, and a message follows its `UNSUBSCRIBE`

Rank 3. Both are fixed. **Found by** a tester (a model).

## The flush

A `FLUSHALL` that had waited 25 ms in the port stopped at 1.5 s with `AMBIGUOUS`, on an idle node. A write behind a long flush got `TRYAGAIN`.

**Cause.** Later rounds took the date of whichever request the port thread had started last. And time behind the flush counted as waiting.

**Fix.** Each later round of a flush or of `KEYS` is dated when it is sent. A step that succeeds also restarts the time of the requests behind it.
One that fails does not, so a pipeline of them on a stuck partition is still refused in time.

**Tests.** The first two in `seats/tests/port/late_attempts.rs`.

## The message

One or two in a hundred `UNSUBSCRIBE`s of a busy channel were followed by a message of it.

**Cause.** The courier works from a copy of the topic, and the connection collected its mail before it left.

**Fix.** Each subscription has a mark that it has ended, which the courier reads under the mailbox's lock. The connection sets it, collects its mail, and then confirms.
Keeping the names in the mailbox would have cost a lookup for each message.

**Test.** `a_message_that_is_on_its_way_does_not_reach_a_mailbox_that_has_left`.
