# A removed founder's address cannot be used again

Rank 3. Fixed.

`init --add` refused the host and port of a founder that was removed or given up.

**Found by** an independent tester (a model).

**Cause.** `init --add` counted the `members` of every config, which always lists all founders.

**Fix.** It counts only the nodes whose folders are still there, as it did for added nodes. We had feared that the new node would stumble over its own address in that list, under another id.
It does not, since every handshake checks the id. If a folder was only moved away, `rebalance --add` refuses the address.

**Tests.** `the_address_of_a_removed_founder_can_be_used_again` in `tests/init.rs`, and `a_new_node_runs_at_the_address_of_a_removed_founder` in `tests/identity/copies.rs`.
