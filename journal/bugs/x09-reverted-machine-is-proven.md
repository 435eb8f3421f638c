# A machine that was reverted with its boot record counted as proven

Rank 1. Fixed where a running peer can tell.

**Found by** reading, and shown by a tester, a model. One node of three was reverted, and the active died. The third had missed the last sales, and 22 of 22 seats were sold again.

**Cause.** The boot record was the only evidence of an old disk, and it had gone back too.

**Fix.** A node counts its syncs. At most every 100 ms it saves the count with its proofs, and then tells every peer, whatever partitions they share. On a new link, each peer says the last count that it heard.
A process that inherited a lower one drops its proofs. Its answer in an election names the copies that have yet to say, and is unproven while one of those takes part. So no timer bears on it.

Rejected on paper: remembering acknowledged seqnos, or heartbeats. Only the active or the leader hears those, and that may be the dead node.

**Cost.** Up to ten small messages a second on each link, and as many saves of the boot record. Not measured.

**What is left.** Nothing shows a revert to after the last count that a running peer heard, as when all peers have restarted too. The node's Raft vote still resumes on its boot record alone.

**Test.** `a_machine_that_was_reverted_behind_what_its_peers_heard_is_not_believed`, in `tests/identity/restarts.rs`.
