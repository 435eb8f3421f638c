# L15: `restore --until` missed a time that came again while the machines were off

Fixed, by refusing. It was a stated limit, which a reviewer, a model, showed to be a choice.

**How it showed.** The clocks were set back during a stop of all nodes, and passed the same times again before the start. `restore --until` gave the first turn in silence.

**Cause.** [No node can know](../repeated-times.md#what-is-left) what its clock did while the machine was off. The backup took that for no step.

**Fix.** A node saves the time of its machine's boot, by the wall clock. If its next process finds another, the machine was restarted or its clock was set. If most members were stopped in that way at once, earlier moments need `--trust-clocks`.

| Option | Verdict |
|---|---|
| Ask for the flag after any stop of most nodes | A crash or an upgrade would need it, though the boot clock shows that nothing was set. |
| After any reboot of most, also one by one | The others watch the time meanwhile. |
| **After a reboot or a step, of most at once** | Chosen. |

**Wrong guess:** that the nodes' times show whether their stops overlapped ("Doubt earlier moments once most machines have been off at once"). Nodes that booted days behind, one by one, then all seemed to be off together.
The map numbers the members' starts, so each process now saves the last that it has heard of, and no clock is needed.

**What is left.** Stops of 0.8.0's processes say nothing.

**Tests.** `a_time_that_came_again_while_the_machines_were_off_is_refused`, which was expected to fail, and `earlier_times_are_in_doubt_only_if_most_machines_were_off_at_once`.

**Cost.** After a power cut of most machines, `restore --until` an earlier moment needs the flag. The newest state does not. `turns.json` and the status have three more optional fields.
