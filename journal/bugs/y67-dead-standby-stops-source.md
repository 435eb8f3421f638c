# A standby that died in the pause left its source stopped

Rank 2. Fixed.

Every command that the errors advised then failed. Only `promote` at the source helped, and nothing named it.

**Found by** an independent tester, a model.

**Cause.** The decision was in the standby's map alone, so the source could never know that it was free.

**Fix.** Until the source has consented, it sells again by itself. Errors name the next step from the states of both maps.

**Test.** [The simulator](../which-site-sells.md) follows the errors' advice at the end of each seed, and found none in 11,078 of 20,000. `a_source_that_has_not_consented_sells_again_without_its_standby` runs real nodes.

**Cost.** A standby that dies in the one round trip after the consent still needs `promote`.
