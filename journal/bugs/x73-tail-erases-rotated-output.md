# X73: `tail` erased its earlier output after a rotation and a power cut

Rank 1. Fixed. Found by a tester, a model.

**How it showed.** After `mv FILE FILE.1`, `tail` saved a position with a length of 0. A cut kept that and undid the move, and the next start cut `FILE` to nothing. It was shown only on a model of POSIX.

**Cause.** `tail` acted on a rename that nobody had synced.

**Fix.** It syncs the position and its folder before it reads it, and the output and its folder before it saves one.

**Cost.** A few syncs at a start.

**Test.** `tail_syncs_a_rotation_before_it_saves_a_position`.
