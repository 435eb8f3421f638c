# A machine that was reverted with its boot record counted as proven

Rank 1. Fixed.

One node of three was reverted with its memory, and the active died. The third had missed the last sales, and 22 of 22 seats were sold again.

**Found by** reading, and shown by a tester, a model.

**Cause.** The boot record was the only evidence of an old disk, and it had gone back too.

**Fix.** Peers [remember how far each log had got](../heard-marks.md), and tell the node's next process. That page also has the design that failed first, the cost, and what is left.

**Tests.** `tests/identity/heard_marks.rs` on real nodes, and `crates/replication/tests/scenarios/log_marks.rs`. An earlier test (`7439258d`) showed the loss in only three runs of four.

**Since 0.7.0.** The record [vouches only if it is trusted](../trusting-the-boot-record.md), so this needs no peer. The test is `a_reverted_machine_that_no_live_peer_heard_from_loses_no_sale`.
