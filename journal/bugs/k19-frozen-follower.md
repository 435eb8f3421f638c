# After the follower's machine was frozen, a restore had later writes

Rank 1. Fixed.

A restore to a second before a mass deletion had 0 of 1,000 seats, if the follower's machine had been frozen with its clocks at that time.

Two independent testers, both models, found it.

**Cause.** Each segment recorded when it ended: the last cluster time that the follower had read, plus what its monotonic clock had counted
since. A replay took a segment whole if that was before the wanted moment, whatever its changes' own times said. That was meant to
outvote a node whose clock leapt. A frozen machine counts too little, so the bound was early.

**Fix.** The bound is no longer written. A change's time is now [vouched for by most members](k20-unvouched-times.md), so nothing needs outvoting.

A backup of version 0.2.0 has both faults' traces, and they look alike: a segment that ended before the moment, with a change after it. The
segments that follow settle it without any clock of the follower's, since the second goal that is reached after a segment was also asked for after it. If that
goal is not after the moment, the segment counts whole. Otherwise the moment is refused. Ignoring the old bound would have been simpler,
but one leapt change would then hide its partition's next hour.

**Tests.** `clocks::a_frozen_follower_puts_no_later_write_into_an_earlier_moment` in `tests/backup`. For old backups, the tests in `replay.rs`.
