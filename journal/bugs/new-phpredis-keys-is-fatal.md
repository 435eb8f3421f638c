# phpredis's `keys()` ends PHP after a move

Rank 2. Fixed. It came with the fix of [X53](x53-listings-miss-a-node.md).

**Found by** a tester (a model). A second after a drain, `keys('*')` gave "Can't send KEYS", which no `catch` catches.

**Cause.** That method takes any reply but an array as fatal. So every refusal of `KEYS` ended PHP, and X53 made refusals common.

**Fix.** For this login, a failed `KEYS` gets the start of an array, and the connection closes. phpredis throws when a reply breaks off.

**Cost.** The exception does not say why the listing failed.

**Test.** `check_listings` in `tests/clients/php_answers.py`.
