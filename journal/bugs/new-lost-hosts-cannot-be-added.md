# New nodes on the lost hosts cannot be added while the rebuild waits for memory

Rank 3. Fixed.

After a takeover, `rebalance --add` refused new nodes at the given-up nodes' addresses. If the rebuild needed their memory, each waited for the other.

**Found by** a tester, a model.

**Cause.** A given-up node stays a member until its copies are rebuilt, and it kept its addresses for that long.

**Fix.** It loses them to a node that is added, [as to a survivor](new-survivor-at-lost-address.md). A lost node that was not given up may return, and keeps its addresses.

**Test.** `new_nodes_on_the_lost_hosts_end_a_rebuilds_wait_for_memory`, in `tests/identity/forcing.rs`.
