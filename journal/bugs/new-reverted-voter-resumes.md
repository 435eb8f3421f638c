# A voter that was reverted with its boot record went on as if it had only paused

Rank 1. Fixed where the voter starts again, and a node that answers it can show the revert.

**Found by** the model that built [rule F10](../heard-marks.md), with a test of the control plane.

**How it showed.** An entry was committed on two voters of three. One died, and the other was reverted. That one and the third elected a leader without the entry.

**Cause.** The Raft file matched the boot record, so the voter resumed its run (F9). Marks came only over links, which begin after the election.
A resumed voter also ignored the commits that its peers had seen, and those named only the ones on their disks.

**Fix.**

- The answer to a starting voter has its last mark. If the boot record is behind that, the voter recovers as after a reboot (F5).
- A mark never runs ahead of the boot record, so a plain kill accuses nobody. Comparing with the loaded log would have kept a voter waiting for minutes.
- The answer names the last entry that its node has applied. A resumed voter votes for no log that lacks it.

**Cost.** With one node of three dead and another reverted, there is now no leader, so going on takes `recover` and not `force-election`. The answer and the boot record have a new field each, which 0.6.0 skips.

**Left.** A voter whose log of data has not grown since the snapshot has no later mark. Nor is a peer heard that takes over 1 s to answer, and a process that is reverted as it runs votes until a link or a leader shows it its mark.
`a_reverted_voter_that_no_live_node_heard_from_loses_no_entry` and `a_voter_that_is_reverted_as_it_runs_loses_no_entry` are expected to fail.

**Tests.** `a_reverted_voter_of_three_waits_for_the_dead_one` on real nodes, and the last three in `crates/control/src/tests/forgetting.rs`.

**Since 0.7.0.** A voter [resumes only on a word](../trusting-the-boot-record.md), and one that is reverted as it runs meets its mark in the first control message. Both tests now pass. What is left is a limit.
