# A gateway that reaches only an empty site sells there

Rank 1. Open.

A lost site is deployed anew at its old addresses. A gateway that lists both sites starts before `standby follow`, while the site that sells does not answer. It sells every seat again, until it sees the other site.

**Found by** the engineer who fixed [Y56](y56-gateway-starts-at-empty-site.md), a model, from reading.

**Cause.** A gateway keeps nothing between starts, and an empty cluster looks like a new store.

**Not tried.** It could wait for every listed address before it takes a cluster that has never had a peer. It cannot tell another site's address from a dead node's old one, so that would keep some gateways of a single site from starting.

**Test.** `a_gateway_that_reaches_only_an_empty_site_sells_nothing_there` is expected to fail.
