# A removed founder's address cannot be used again

Rank 3. Open.

`init --add` refuses the host and port of a founder that was removed or given up. With no port named, it picks 7001. Use that port.

**Found by** an independent tester (a model).

**Cause.** `init --add` counts the `members` of every config, which always lists all founders. Leaving those out is not enough: the new node would
find its own address in that list, under another id.

**Test.** `the_address_of_a_removed_founder_can_be_used_again` in `tests/init.rs`, expected to fail.
