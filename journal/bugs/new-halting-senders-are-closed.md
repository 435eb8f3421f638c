# Fast senders of long requests were closed when they halted for a moment

Rank 3. Fixed.

When many clients sent requests of megabytes at once, and their senders halted for some milliseconds, the node could close some of them instead of making them wait.

**Found by** CI, where `long_requests_wait_in_their_sockets_until_there_is_room` failed with 135 MiB read and one client closed. On a busy machine it then failed 2 runs of 120.

**Causes.** There were four, and each alone looked harmless.

1. [A thread passed over a sender](new-slow-uploads-hold-the-turn.md) whose socket was empty, however briefly. So halting senders were read side by side.
2. It also passed over one whose last turn had taken over 1 ms, as copying a grown buffer does, since that waits in another queue first.
3. Only requests that had waited for their turn counted as unanswered. The manual says that all do. In CI ten were in flight, where four should stop the reading.
4. Doubling charged a request up to twice its size, also in the budget's last quarter.

**Fix.** In the last quarter, nobody passes the request that was read last, unless it is older. A thread waits so for at most 250 ms of each second, however many senders are slow. Every long request
counts as unanswered, and a buffer on a ration grows by an eighth. The test is as it was.

Forty senders of 8 MB that halt for 10 ms after each megabyte, in a debug build on a busy machine:

| Code | Runs that failed |
|---|---|
| Before | 16 of 16 |
| Waiting from half of the budget | 1 of 16. With halts of 30 ms, 15 of 16, since the allowance was spent before it was needed. |
| Waiting in the last quarter | 5 of 86 |
| With 3 and 4 mended | 2 of 70 |
| With 2 mended | 0 of 150 |

**Wrong guess.** We took it that a busy machine would show the failure more often. Beside busy loops it failed 0 runs of 300, since they slow the port as much as the senders.

**Rejected, on paper.** To wait for the oldest until it ends lets one slow sender hold up all. To give each request its own allowance adds up, which was the earlier bug.

**Cost.** While slow uploads take over three quarters of the budget, other long requests wait up to 250 ms more, or twice that across the end of a second. Senders that are slow for longer are still read side by side, and closed past the budget,
as [the limits](../../docs/clients.md) say.

**Tests.** `kept_places_share_one_allowance` in `seats/src/port/long_requests.rs`. `long_requests_also_wait_for_senders_that_halt_for_moments`, in `seats/tests/port/flow_control.rs`, is the case above. CI does not run it,
since its halts use much of the allowance.

On real nodes, a tester (a model) saw six crowds of uploaders lose 25 connections, against 117. A bystander's worst wait beside dripping uploaders rose from 16 to 249 ms.
