# X50: after a failed `EXEC`, phpredis stays one reply behind

Rank 1. Fixed.

**Found by** a tester (a model): after one transaction met a drain, 20 of 20 sold seats went to second buyers.

**Cause.** After any error at `EXEC`, phpredis sends `DISCARD`. It read one byte of our `ERR DISCARD without MULTI`, and took the rest for the reply to its next request.

**Fix.** For the phpredis logins, `DISCARD` outside a transaction answers `OK`. phpredis reads the replies to `MULTI`, `READONLY` and `ASKING` in the same way, so if any of the four fails, the node closes the connection and sends no error.
The plain login is now also [refused `MULTI`](new-phpredis-splits-a-transaction.md).

**Cost.** None.

**Test.** `check_transactions` in `tests/clients/php_answers.py` reads on with the same client after a failed `EXEC`.
