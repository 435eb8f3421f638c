# `export` missed the sales of another site

Rank 3. Fixed.

An export was suspended through a switchover and back. It said "exported", and about 50 seats that the other site had sold were free on Valkey.

**Found by** an independent tester, a model.

**Cause.** It counts clients' writes before and after, and a follower's are none of those.

**Fix.** It also compares the site's turn, and fails after a forced election or a `mend` that gave up keys.

**Test.** `an_export_to_valkey_fails_if_its_site_has_stopped_selling_meanwhile`.

**Cost.** None.
