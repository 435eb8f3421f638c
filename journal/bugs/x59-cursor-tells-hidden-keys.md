# A restricted user could spell out hidden keys from `SCAN`'s cursor

Rank 1. Fixed.

**Found by** a tester of the port, a model, which recovered session tokens with about 4,000 guesses of `MATCH`.

**Cause.** A step ended once enough keys had matched, and hidden ones were dropped only afterwards.

**Fix.** The request carries its user's permissions, and the partition drops hidden keys before it matches. Filtering earlier in the port would have left another sign: a costly pattern meets the limit on work only if a hidden key gets far into it.
Where a step ends still depends on how many keys there are and how long they are, and on disk on their order.

**Cost.** A named user's rules are matched against every key that a step visits, on the table's thread.

**Test.** `a_scan_says_the_same_whether_or_not_a_hidden_key_matches`.
