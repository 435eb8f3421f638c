# The dry run offered a takeover by no nodes

Rank 3. Fixed.

Asked through a node that still waited to be added, with every member off, `force-election` said "nodes  must take over". The real run then failed, and changed nothing.

**Found by** an independent tester of takeovers, a model, as a lead. It also timed a takeover at 18 s beside silent machines, where the manual named only the 3 s of one look. The manual now has the sum.

**Fix.** A plan with no survivor is refused, with what to do.

**Test.** `a_node_that_is_no_member_offers_no_takeover` in `tests/identity/forcing.rs`.
