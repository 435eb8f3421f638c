# A hold that a frozen node had started ended early

Rank 1. Fixed.

A buyer whose request reached a frozen active got no answer, asked again, and found her own token. The seat went to another buyer up to 10 s early.

**Found by** two independent testers, both models.

**Cause.** The prepare left for the replicas before its start was confirmed. That it must not commit yet was known only in the active's memory, and a later
active commits whatever it inherits (rule W3). The manual had answered this by promising no length for an unacknowledged hold.

**Fix.** The members are asked before the request is evaluated, so nothing unconfirmed is ever logged. The conditional prepares are gone. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_frozen_node_that_dies`. The simulator now judges holds that were never acknowledged.
