# A second start hid that a machine had been reverted

Rank 1. Fixed. It was a gap in [rule F10](../heard-marks.md).

**Found by** the tester of that fix, a model. The reverted node first ran for 4 s with no links, and was then restarted. 22 sales were lost, though a live peer had the mark.

**Cause.** Only the last incarnation's mark counted, while the boot record handed its proofs on through any number of processes.

**Fix.** Marks count for as far back as proofs do. The boot record keeps where that is.

**Cost.** A node that restarts while it is refilled is accused again, so its filled copies must catch up once more.

**Test.** `a_start_without_links_does_not_hide_that_a_machine_was_reverted`, in `tests/identity/heard_marks.rs`.
