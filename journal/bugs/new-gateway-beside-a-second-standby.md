# After a switchover, no gateway started that also listed a second standby

Rank 2. Fixed.

B and C followed A, which switched over to B. A new gateway that listed all three said `LOADING` until the sales were back at A.

**Found by** an independent tester, a model.

**Cause.** `Lookout::choose` wanted every seed to be paired with the seller, and C was paired only with A.

**Fix.** A site also gives way if it does not sell, has a lower generation, and names the same peer as the seller.

**Tests.** `a_gateway_starts_beside_the_old_sources_second_standby`, and `a_gateway_does_not_start_beside_a_third_site_that_may_have_the_sales`.

**Cost.** None. A gateway is not told former peers, so it still refuses if the seller has since been paired with a fourth site. Leave C out of `--node` then, or make it follow the seller.
