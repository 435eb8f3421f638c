# A second follower refuses the keys that the first has copied

Rank 3. Fixed.

Two followers started together on an empty cluster. One exited, and advised a `flush` of the new standby.

**Found by** CI, in one run of nine of `two_followers_do_no_harm`.

**Cause**, by reading. It saw the site still selling, and counted its keys only after the other had begun to copy.

**Fix.** A follower that finds keys looks at the site again, and starts over if that has changed.

**Test.** Only that one, which meets the race by chance. None forces it, and no tester has tried the fix.
