# After a pause, a node refused heavy writers for four times as long

Rank 3. Fixed.

After a node was paused, clients that wrote large values to it got needless `TRYAGAIN`, for four times as long as the pause.

**Found by** a tester (a model). After a pause of 8 s, half of nine clients' writes of 256 kB were refused for about 32 s. The rate of successful writes was unchanged.

**Cause.** A write that has waited is refused sooner while commits have lately been slow. A change that was under way during the pause counted as a commit that took as long, on every shard.

**Fix.** No change counts for more than `hold_limit`, 1.5 s, so any pause is forgotten within 6 s. Not timing changes that are given up was rejected: overload gives them up too.

**Cost.** A commit that really took over 1.5 s is forgotten as soon.

**Test.** `a_pause_is_forgotten_as_soon_as_the_slowest_commit_is`, in `crates/node/src/admission/commit_time.rs`.
