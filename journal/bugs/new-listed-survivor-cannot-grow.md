# A sole survivor whose config listed only itself could not grow

Rank 2. Fixed.

A survivor that was no founder moved, with itself as the only entry under `members`. It was then taken for a cluster that was founded with one node, which may not grow.

**Found by** a tester (a model), as a lead.

**Fix.** A cluster that has given nodes up may grow whatever its config lists. So, like any sole survivor, it also waits for [the operator's word](../operators-word.md) after a restart.

**Test.** `a_sole_survivor_whose_config_lists_only_itself_waits_for_the_word_and_grows` in `tests/identity/lost_site.rs`.
