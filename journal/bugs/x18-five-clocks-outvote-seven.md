# Five wrong clocks of twelve ended holds early or late

Rank 1. Fixed.

**Found by** a tester, a model, on real nodes. The manual of 0.6.0 admitted it.

**How it showed.** Five machines of twelve leapt 2 s ahead, and their network returned 50 ms after they did. All 54 holds of 1.5 s went to a second buyer.
After a freeze of 0.8 s instead, 51 of 54 were still there half a second past their end.

**Cause.** From ten members on, a request went by [five witnesses](../witnesses.md), and nothing kept those from all being wrong.

**Fix.** The witnesses and their lease are deleted. Every request waits for most members, at any size. `b7778e03` still has the witnesses.

| Option, not built | Why not |
|---|---|
| Witnesses only across racks | Racks are the operator's word, and any minority is promised to be harmless. |
| Most members only before a hold ends | A hold that starts by five slow clocks also ends early. |
| A setting | It would keep all of the code, for a mode that sells seats twice. |

**Cost.** A round has 7 questions on 12 nodes and 25 on 48, where it had 5. [The earlier measurements](../witnesses.md#measurements) have this design as "Changes 1 and 2":
on 48 nodes one client's read takes about twice as long, and 64 clients get a fifth to a half of the reads, which is what 0.5.0 gave them.
A round now waits for one that is under way as long as 0.5.0 spaced its rounds, so late answers cannot multiply the questions. No message changed, so the upgrade can roll.
Nodes that still run 0.6.0 keep the bug for their own partitions.

**Tests.** `the_same_leap_of_five_nodes_of_eleven_ends_no_hold` on real nodes, and `half_of_the_members_decide_nothing_at_any_size`.
The simulator now fails any request that is evaluated before most members were heard.

[The cost](../cost-of-fixes.md) was measured on 12 and 48 nodes.
