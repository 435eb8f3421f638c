# The first fix of X56 let a third caller through, and stopped a correct program

Ranks 1 and 2. Both are fixed. **Found by** a tester (a model) of the fix of [X56](x56-watch-login-loses-a-watch.md), which barred the keys of a watch that a second `WATCH` had ended.

| How it showed | Cause |
|---|---|
| Callers who shared an ioredis connection sold 10 of 10 seats twice, with no fault | The caller whose watch was ended still sent its `EXEC`. That ended a third caller's watch in silence, whose own `EXEC` then passed on a fourth's |
| After a drain and its undoing, a correct node-redis program could never watch its key again | Its `EXEC` had gone to the new node, and left the watch open at the old one |

**Fix.** The list of barred keys is gone. A connection on which watches have overlapped never watches again. So does one whose watch is ended by a transaction that writes only other keys.
But if the open watch's slot has left the node since, or was answered with `MOVED`, the second `WATCH` is only refused.

| Other option | Judgement (on paper) |
|---|---|
| Also bar the keys of each later watch that ends without writing them | A refused caller that pipelined its `EXEC` could still pass on a third's watch |
| Count the refused callers, and forgive when all have ended | An `UNWATCH` does not say whose it is |
| Forgive only after a `MOVED` | A library can hear of the move on another connection |

**What remains.** Sharers whose first overlap comes with a move send the bytes of a correct program, as they do across a replaced connection. With no fault, their first overlap stops them for good.
`sharers_whose_first_overlap_comes_with_a_move_sell_no_seat_twice` is expected to fail.

**Cost.** One forgotten `UNWATCH` now stops that connection's watches of all keys.

**Tests.** `a_caller_whose_watch_was_ended_cannot_end_a_later_one_in_silence`, `a_transaction_on_other_keys_than_the_watched_shows_that_callers_share` and `a_watch_that_a_move_left_behind_does_not_stop_its_connection`.
