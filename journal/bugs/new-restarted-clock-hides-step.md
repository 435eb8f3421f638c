# Two restarts that set the clocks forward, beside one cut link, ended holds early

Rank 1. Fixed.

Of three nodes, two could not reach each other. Each in turn was restarted with its clock five minutes later. Cluster time jumped by as much, and 20 of 20 seats were sold twice.

**Found by** an independent tester, a model, who recorded clients' requests under faults.

**Cause.** A process starts at its wall clock's time, and went back only once most members had answered it with earlier ones. The first heard only the third node, which is a tie.
So it kept its time, reported no step, and made a majority with the second.

**Fix.** A node that is asked by a peer whose clock is ahead asks all members, and passes on a time that most of them were not past. That was read after the peer's question, so it
is as sound as hearing them directly, and the peer goes back to it. The second restart is then an ordinary step of most wall clocks.

| Option | Why not |
|---|---|
| A new process takes the time of any running peer | That one may have been frozen, and the two would be a wrong majority. |
| The peer says in its answer that most agreed with it lately | It may have been frozen since. |
| The third node reports the step, since it hears both | Too late if the link heals as the second starts. |

**Cost.** One more kind of link message, which earlier versions skip. While a peer is ahead, each of its questions brings a round. On slow links the peer stays ahead by up to two delays until it hears most itself.

**Left.** A node that reaches nobody who hears most members is as good as down, and [the limit](../../docs/guarantees.md#limits) for that applies.

**Test.** `two_nodes_that_restart_with_a_step_beside_a_cut_between_them_end_no_hold` in `tests/surroundings/clocks/restarts.rs`.
