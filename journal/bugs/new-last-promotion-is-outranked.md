# The site that was promoted last was outranked, and a gateway sold its seats again

Rank 1. Fixed.

B had once taken over from a lost A, which then followed it. B was lost, and A promoted. Then A was lost, and B was back and promoted. When A returned, a gateway went to A, and `standby lost` fenced B.

**Found by** an independent tester, a model.

**Cause.** A blind `promote` changes nothing at a site that already sells by one, so that it can be run again. B kept that mark for ever, so its second promotion left it at generation 100, against A's 200.

**Fix.** A site [keeps the mark only until its peer has given way](../which-site-sells.md#how-long-a-promotion-is-blind), and nothing outranks it meanwhile. That replaces the special rule for recovered sites.

**Test.** `a_second_blind_promotion_of_a_site_is_not_outranked_by_an_earlier_one`. The simulator had not counted a promotion that changed nothing. It does now, and fails without the fix.

**Cost.** If a site is promoted blindly, and its peer too before any command has reached both, the operator must choose, whatever their generations.
