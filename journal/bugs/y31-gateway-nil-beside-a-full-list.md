# Y31: a gateway's `BLPOP` says nil beside a full list

Rank 1, fixed. Two testers, both models, found it.

**How it showed.** With 1,000 waiters and 20,000 jobs, 28 of 60 `BLPOP jobs 0.01` gave nil. Beside a frozen gateway, all did.

**Cause.** A node says "still waiting" both when there is nothing and when an earlier waiter goes first. After the timeout, the gateway turned either into nil.

**Fix.** The gateway makes no nil. It marks an attempt as the last, and the node decides, as for its own clients. [The options](../blocking-reads-at-a-gateway.md)

**Test.** `a_timeout_gives_no_nil_while_an_earlier_waiter_holds_up_a_full_list`.

**Cost.** One flag in the gateways' protocol 5. Behind a frozen gateway's waiter, a reply can come up to 3 s after its timeout. A node's own client gets `TRYAGAIN` then, as before.
