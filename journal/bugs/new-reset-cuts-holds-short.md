# `reset-clock` cut holds short

Rank 1. Fixed, unless the operator wrongly says that a machine was frozen.

**Found by** a model that read the manual, which admitted it.

**How it showed.** Beside a dead node, the clocks were set forward and one machine rebooted. `status` advised a reset of the other, which ended the holds.

**Cause.** The command could only move the earlier clock forward, which is right only after a freeze.

**Fix.** It now takes the later clock back. Going forward needs `--was-frozen`. Refusing while a deadline lies in the gap would not do, since later deadlines also come too soon.

**Cost.** After a real freeze, the default makes holds last longer by the gap.

**Test.** `a_reset_after_a_step_and_a_reboot_cuts_no_hold_short`.
