# An edit that waits behind other commands undoes a later one

Rank 1. Open.

A client gave up on an `ACL SETUSER`, but kept its connection. Another deleted that user 2 s later. The first edit then ran, and the deleted user logged in. It took no fault: the edit was the last of 1,500, or was behind a `BLPOP` with a `PING` after it. 0.8.0 does the same.

**Found by** an independent tester, a model, in [the fix of the edits' dates](new-edits-have-wrong-dates.md).

**Cause.** An edit is refused if a later one of the same user has been ordered. But each edit of a pipeline takes the date at which the one before it ended, and the kernel dates only a socket's last bytes.

**Not tried,** since it was found too late. The port could date input as it reads it, and keep that date through a block. A pipeline's moved date should excuse only the doubts of a new leader, and not a recorded edit of the very same user.

**Until then,** close the connection when you give up on an edit.

**Test.** `an_edit_that_waits_behind_a_blocking_command_never_follows_a_later_one` is expected to fail. The long pipeline has no test.
