# A gateway that reaches only an empty site sells there

Rank 1. Partly fixed.

A lost site is deployed anew at its old addresses. A gateway that lists both sites starts before `standby follow`, while the site that sells does not answer. It sells every seat again, until it sees the other site.

**Found by** the engineer who fixed [Y56](y56-gateway-starts-at-empty-site.md), a model, from reading.

**Cause.** A gateway keeps nothing between starts, and an empty cluster looks like a new store.

**Fix.** A gateway waits to start if the cluster that answers has never had a peer, holds no key, and lacks a member at some seed that is silent. Waiting for every seed would have stopped the gateways of a single site that still list a removed node. Only an empty cluster can become a standby, so one with keys is a store in use.

**Test.** `a_gateway_that_reaches_only_an_empty_site_sells_nothing_there`, which was expected to fail before.

**Cost.** The first gateway of a new store waits while a seed is down that the map knows by another name. It says which. An empty site still sells to clients that are given only its addresses.

**What is left.** One key at the new site lifts the guard, and the gateway then sells there. `a_gateway_that_reaches_only_a_new_site_with_a_key_sells_no_seat_again` is expected to fail.
