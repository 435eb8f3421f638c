# A replaced site outranked the one that was promoted after it

Rank 1. Fixed.

Each site was promoted while the other was down. The first kept the higher generation, so `standby lost` refused, and a gateway sold the second's seats again.

**Found by** an independent tester, a model.

**Cause.** A promotion added 2 at a source, and 1 at a standby. No counter can order two events that did not hear of each other.

**Fix.** Such promotions tie. Commands then say so, gateways hold their requests, and the operator promotes the one to keep.

**Test.** [The simulator](../which-site-sells.md) fenced the wrong site in 128 of 20,000 seeds. `the_operator_chooses_between_sites_that_were_promoted_apart` runs real nodes.

**Cost.** A gateway that has seen the tie serves nothing until that promotion reaches both sites, or it is restarted.
