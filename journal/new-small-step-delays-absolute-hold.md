# An absolute hold taken just after a small step forward ends late

Rank 3. Open.

If most wall clocks, but not all, step forward by under 500 ms, a `PXAT` hold that is taken before the map has the step can end late by the step, and `TIME` is behind by it. That takes about half a second, but while one of the stepped nodes is dead it can last until that returns or another clock steps. No hold ends early.

**Found by** the simulator, once an auditor of [the admitted risks](admitted-risks.md), a model, stopped excusing steps forward: in 1 seed of 8,000, a step of 384 ms. A tester, a model, then saw it on real nodes: with one stepped node dead, `TIME` stayed about 297 ms behind for over 4 s.

**Cause.** A rest of [K10](k10-absolute-hold-after-a-step.md). The request goes on with the first majority that answers. If that includes a clock which has not stepped, the lag is doubted only past 500 ms.
The leader raises the lag only for a step that it hears from most members, so a dead one prolongs that.

**Why it stays.** Doubting from 100 ms would refuse `TIME` and absolute expiries whenever a node of three is dead and a survivor's clock is that far ahead, which `status` calls healthy.
Waiting for the live members' answers would close the case in which all run. Not tried.

**Test.** `no_unix_time_is_converted_just_after_a_small_step` in `crates/node/src/time/keeper/tests.rs` is expected to fail. The simulator still excuses late holds after such a step.
