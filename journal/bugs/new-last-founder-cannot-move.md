# The manual's steps for moving the last founder give a config that is refused

Rank 3. Fixed.

Once a later node had a removed founder's address, adding the present nodes to `members` listed that address twice, and the node did not start.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The steps forgot that `members` keeps the entries of founders that are gone. A founder that moved to a lost founder's address met the same check.

**Fix.** The manual says to delete just those entries in the first case, and to swap the two entries' addresses in the second. The error names the deletion.
Neither step takes an address out of the list, which matters because nodes whose lists share none refuse each other.

The check stays. A config cannot tell who has been removed, and without the check two founders at one address would get no clear error.

**Test.** `the_last_founder_moves_without_its_data_after_a_removed_ones_address_is_used_again` in `tests/identity/copies.rs` follows the new steps.
