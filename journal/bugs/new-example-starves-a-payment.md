# The example never paid a job behind ten that kept failing

Rank 2. Fixed.

**Found by** a tester, a model, with no fault of the cluster. Twelve cards were declined, and the worker of a thirteenth job died. In 25 s the first ten were tried 13 times each, and the last never.

**Cause.** `XAUTOCLAIM ... COUNT 1` looks at ten pending jobs, as on Valkey. `payments.py` dropped its cursor, so those were always the first ten.

**Fix.** The worker keeps the cursor. No other recipe uses that command.
That alone let about 20 failing jobs keep every new one waiting, as a second tester showed. So new and abandoned jobs now take turns, which costs up to one more request in two turns.

**Test.** `tests/clients/declined_cards.py`.
