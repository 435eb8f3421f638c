# phpredis runs half of a transaction when its node fails

X51. Rank 1. Fixed for the logins that the manual gives phpredis.

phpredis 5.3 sends `MULTI` and each command in a round trip of its own. If the node stops between two of them, it sends the remaining commands to another node, with no `MULTI`.
They run there at once, and `exec()` then returns false.

**Found by** a tester (a model) of [the `WATCH` modes](../watch-modes.md): 2 of 12 seats were sold twice, after a kill and in a rolling restart.

Another tester (a model) showed it for plain transactions: payments were queued for seats that were not sold.

**Fix.** The second half of a transaction looks exactly like plain writes, from which we had concluded that no fix exists. But the first half can be recognised, since phpredis names itself by its login.
So a phpredis login now has plain writes or transactions, never both. `phpredis` is refused `MULTI`. The new name `phpredis:watch`, and a named user with `watch=required`, write only in transactions.

The refusal is a closed connection with no reply. phpredis reads one byte of an error to `MULTI`, and would take the rest for its next reply.

**Cost.** A PHP program with unwatched transactions must turn them into scripts, or watch their keys.

**What remains.** A phpredis on the default login cannot be told from any other client. The manual forbids that login, on which it also crashes.

**Test.** `check_transactions` in `tests/clients/php_answers.py`.
