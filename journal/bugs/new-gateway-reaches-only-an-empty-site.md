# A gateway that reaches only an empty site sells there

Rank 1. Fixed.

A lost site is deployed anew at its old addresses. A gateway that lists both sites starts before `standby follow`, while the site that sells does not answer. It sells every seat again, until it sees the other site.

**Found by** the engineer who fixed [Y56](y56-gateway-starts-at-empty-site.md), a model, from reading.

**Cause.** A gateway keeps nothing between starts, and an empty cluster looks like a new store.

**Fix.** A gateway waits to start if the cluster that answers has never had a peer, and a silent seed is none of its present or former members, by name or by address. Waiting for every seed would have stopped the gateways of a single site that still list a removed node.

**A first fix that was too weak.** It waited only beside an empty cluster, since only such a one can become a standby. But one stray key at the new site lifted the guard. What a cluster holds says nothing of whether another sells.

**Tests.** `a_gateway_that_reaches_only_an_empty_site_sells_nothing_there` and `a_gateway_that_reaches_only_a_new_site_with_a_key_sells_no_seat_again`, which were expected to fail before. `a_gateway_starts_though_it_lists_a_removed_node` shows the other side.

**Cost.** A gateway of a single site does not start while `--node` has a silent address that was never the cluster's, such as a misspelt one, or a second address of a node that is down. It says which. To excuse as many silent seeds as there are dead members would also excuse the other site. The map has only the control addresses of the last 64 members that left, so a former member counts only if its ports were the usual 400 apart. A new site still sells to clients that are given only its addresses.
