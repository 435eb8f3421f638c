# A starting gateway takes one node's old password

Rank 2. Fixed.

**Found by** a tester (a model), in [the fix of Y24](y24-gateway-keeps-old-terms.md). One node of five had an old config file. Clients with the withdrawn password got in while a gateway started, and could still write seconds later.

**Cause.** The gateway began with its seed's passwords, and its first link was a majority of those that had spoken.

**Fix.** It greets every live member before it listens. Later it changes nothing until most live members agree. At first they had only to speak, and a second tester got in through two stale nodes of five.

**Cost.** A start waits for one more round of greetings, and for its timeout if a member hangs.

**A limit.** If as many of the nodes that answer are out of date as not, nothing says which file is newer, and it starts with its seed's.

**Test.** `a_gateway_never_starts_with_the_password_of_a_minority_that_is_out_of_date`, in `tests/access/gateway_files.rs`.
