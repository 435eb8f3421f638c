# `TIME` was wrong on a node whose clock was right

Rank 1. Fixed.

With one node of three dead and one wall clock 90 s behind, `TIME` was 90 s behind on the other node too. Holds until `TIME` plus 30 s were sold twice.

**Found by** a model's review of the design, and then shown on real nodes: 10 of 10 holds.

**Cause.** `TIME` gave the time by which holds end, which a slow wall clock holds back.

**Fix.** The review proposed the node's own steady clock. That mends this case, and leaves a frozen or leapt node telling a wrong time, from
which a client makes the same short hold. So `TIME` asks first, as a script's does, and gets `TRYAGAIN` unless most members vouch for it. It belongs to no
partition, so the link thread answers it. Inside `MULTI` it is now evaluated with the transaction, and not when it is queued. The cost: a node that is cut
off, or one of a bare majority with a wrong clock, tells no time. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_slow_wall_clock_moves`, `a_fast_steady_clock` and `a_node_that_wakes_to_a_request_for_the_time`.
