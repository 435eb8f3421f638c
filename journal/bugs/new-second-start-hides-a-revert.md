# A second start hid that a machine had been reverted

Rank 1. Fixed. It was a gap in [rule F10](../heard-marks.md).

**Found by** the tester of that fix, a model. The reverted node first ran for 4 s with no links, and was then restarted. 22 sales were lost, though a live peer had the mark.

**Cause.** Only the last incarnation's mark counted, while the boot record handed its proofs on through any number of processes.

**Fix.** An earlier incarnation's mark voids the proofs that were handed on, and calls no copy lost.
Our first fix, "Count a peer's mark for as far back as proofs are handed on", did call them lost. It accused disks that had been refilled, and three simulator seeds waited for ever.

**Cost.** At first, a mark of a node's former disk [voided its proofs too](new-refill-then-kill-needs-all.md).

**Test.** `a_start_without_links_does_not_hide_that_a_machine_was_reverted`, in `tests/identity/heard_marks.rs`.

**Since 0.7.0.** The part of rule F10 that this was about [is deleted](../trusting-the-boot-record.md).
