# A flush applies in the middle of a refused pipeline

Rank 1, fixed. A tester, a model, found it.

**How it showed.** While a gateway could not reach the active, `GET`, `DBSIZE`, `FLUSHDB` and `SET` gave three refusals and one `OK`. The key was gone before it was read.

**Cause.** The steps of flushes, `KEYS` and `RANDOMKEY` joined no chain (rule W9).

**Fix.** They do. No other request with a partition lacks one.

**Test.** `a_flush_does_not_pass_a_refused_request`.

**Cost.** None.
