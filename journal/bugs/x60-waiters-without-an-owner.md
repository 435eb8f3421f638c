# X60, X61, X65, X66, X67: blocking reads stop, crawl, or go out of turn

Ranks 2 and 3. Fixed.

**Found by** the testers of the port and of the record, both models.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| X60 | After one `AMBIGUOUS`, no blocking read of that key was ever served | The attempt was still running, and joined the queue after its waiter had ended | An ended waiter is unknown to the lines, so nothing can bring it back |
| X61 | Over half of 3,000 new workers timed out beside their jobs | A repeated ticket looked like a new connection, and those run newest first | The batch says that its tickets are repeats |
| X65 | Four blocked `XREAD`s slowed a stream from 770 writes/s to 8 | Each write looked at every id that anybody waited for | One need for each key of a waiter, and a write visits only the ids that it has passed |
| X66 | Waiters were served in reverse after a stall, or beside large writes | A place began at the first evaluation, and ended at an evaluation that could be dropped | It begins at arrival, and ends when the pop is staged |
| X67 | A reply came 3 s after its timeout | The timer was set by the first reply | The deadline is set at arrival, and dates every later attempt |
| X67 | A user took a job that was pushed after its rights were withdrawn | Rights were checked as an attempt was sent | They are checked as it is evaluated |

[Blocking reads](../blocking-reads.md#one-owner) has the design. The testers' leads were a separate patch for each row, which would have left the state in three places.

**Cost.** A waiter whose first attempt is delayed, such as behind its own connection's slow requests, holds up later waiters of its keys until it is evaluated or refused.
A command with over 1,024 keys gets its place for the further keys only at its first evaluation, so that it does not hold up a port thread.

**Tests.** `races.rs`, `costs.rs` and `orders.rs` in `seats/src/blocking/tests/`, `a_second_attempt_of_a_blocking_read_is_not_taken_for_a_new_connection`,
`no_attempt_of_a_blocking_read_is_dated_after_its_timeout` and `a_held_blocking_read_takes_no_job_that_came_after_its_rights_were_withdrawn`.
