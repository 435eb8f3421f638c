# Y84: `wait-for-clock` passes as soon as NTPsec starts

Rank 2. Fixed.

**Found by** a tester (a model), with real daemons on an imitation of the kernel's `timex`. With no time server in reach, the command returned at once. So booted nodes could start on clocks that nobody had set.

**Cause.** It took a `maxerror` under 16 s to mean that a daemon had heard a server. ntpd starts by setting `maxerror` and `esterror` to 16, meaning seconds, and the kernel counts microseconds.

**Fix.** The kernel's loop being on, with an `esterror` of exactly 16 and no offset, counts as unset. chrony does not use that loop, and timesyncd reports an `esterror` of 0.

**What failed.** By its source, OpenNTPD sets only `maxerror`, so the wait never ends with it. We capped the estimate by that bound, and took it back: the real chronyd sets `maxerror` to 0 for a moment as it starts. The manual now names the daemons that work.

| Option | Verdict |
|---|---|
| Go by `STA_UNSYNC` | ntpd clears it at its start, and chrony clears it only with `rtcsync`. |
| Ask the daemon | Each has its own protocol and permissions. |

**Cost.** If a set ntpd reports just those two values, the wait lasts until its next update. So does the wait while ntpd first measures the frequency, which takes minutes with no drift file.

**Tests.** Those of `crates/runtime/src/ntp.rs`.
