# A starting gateway takes one node's old password

Rank 2. Fixed.

**Found by** a tester (a model), in [the fix of Y24](y24-gateway-keeps-old-terms.md). One node of five had an old config file. Clients with the withdrawn password got in while a gateway started, and could still write seconds later.

**Cause.** The gateway began with its seed's passwords, and its first link was a majority of those that had spoken.

**Fix.** It greets every live member before it listens. Later it changes nothing until most have spoken.

**Cost.** A start waits for one more round of greetings, and for its timeout if a member hangs.

**Test.** `a_gateway_never_starts_with_the_password_of_one_node_that_is_out_of_date`, in `tests/access/gateway_files.rs`.
