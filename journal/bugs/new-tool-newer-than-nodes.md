# A newer program failed unclearly against older nodes

Rank 3. Fixed.

`drain` against 0.2.0 printed "not an admin request: unknown variant `ticket`", and a list of names.

**Found by** a tester (a model), as a lead.

**Fix.** The command says that the node runs another version, and what to do.

**Test.** `a_request_that_the_node_does_not_know_is_blamed_on_its_version` in `crates/runtime/src/admin/client.rs`.
