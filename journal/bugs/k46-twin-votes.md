# A moved node voted beside its cut-off original

Rank 1. Fixed.

A node was taken for dead, and started from a copy at a new address. After 30 s with no leader, both processes voted. There were two
leaders, and all 64 seats were sold twice.

**Found by** an independent tester of the control plane, a model. The manual had warned of it.

**Cause.** Peers refuse to help a moved voter to its vote, but gave in after 30 s with no leader, so that a cluster which needed that vote
would not wait for ever. They also gave in at once if the old address refused connections, though the original can start there again.

**Fix.** Both exceptions are gone. A process at a new address has no vote until a leader has demoted and registered it, or until
[a takeover](../operators-word.md) has recorded the address. It says which it waits for.

A move of the whole cluster is exempt, since the configs then share no founder with the originals. That test was wrong too: "no founder is
where I recorded it" also held once all the founders had been removed. It now needs the answering node itself to have moved, and covers only
the addresses that its disk had at its start.

One cost had to be taken back. A peer whose disk went back to before a move took the moved node for a twin. Having it
take the addresses from newer logs missed blank disks and non-voters, in 5 seeds of 42,000. Now the asker names the entry that put it at its address, and is
answered if that is newer than the voters that the peer knows. An original that has been replaced has no such entry.

One of those seeds still ended with a [needless request for the word](new-needless-request-for-the-word.md), which was traced later.

**Cost.** A moved voter is back about 3 s later. If the others have no majority without it, the operator runs one command.

**Tests.** `a_moved_voter_that_the_others_need_waits_for_the_operators_word` in `tests/identity/copies.rs`, and the control simulator's twins.
No test waits out the 30 s, since the timer is gone.
