# `promote` said that nothing else sold, while a third site did

Rank 3. Fixed.

B and C followed A, which switched over to B. C was promoted, with no warning, and a seat sold at both.

**Found by** an independent tester of the tools, a model.

**Cause.** It asked only whether its own peer was selling.

**Fix.** It warns that its peer has given way to another site, and names that.

**Test.** `a_promotion_warns_of_a_third_site_that_sells`.

**Cost.** None.
