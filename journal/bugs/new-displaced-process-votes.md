# Two processes behind one host name both voted

Rank 1. Fixed.

A host name may be pointed at a new machine with no command. If the old process still ran, both could take part in Raft as the same node, and two different entries could commit at one index.

**Found by** [the control plane's simulator](../control-simulation.md#lineages), in seed 77656 of `fc0a36f`, as openraft's assertion in `has_log_id`. That is the same assertion as [after a takeover](new-old-log-takes-the-new-term.md), with another cause.
It has not been shown on real nodes. By reading, 0.5.0 had the same shortcut.

**Cause.** A peer calls a process back at its address before it admits it. It skipped that for the process that the map names as alive. But a new process votes before it registers, and until then the map names the old one.

1. Node 2 led a group of three. Its new process heard from nodes 0 and 1 (F5), and won term 3.
2. Both peers closed the old process's connections. It dialed again, and they admitted it on the map's word.
3. The new process committed entry 30 with node 1. The old one, which lacked that entry, won term 4 with node 0 and its own vote, and committed another entry 30.

## The first fix

Once a peer has admitted another process in place of the registered one, it calls the registered one back too. The call reaches the new machine, so the old process is refused.

| Option | Judgement |
|---|---|
| Call every process back | Not built. A registered node that its peers cannot dial would lose its own connections too. |
| Never admit a displaced process again | Not built. A dead process's introduction can arrive late, and would then lock out the live one. |
| Call back only a displaced process | Chosen |

**It was not enough.** F5 took a node's earlier process for dead, and the fix made that true only for a peer that has met the new process and resolves the name to it.
With four or five voters, the new process can vote without having met the leader, which may still count the old one's acknowledgements. Peers may also resolve the name differently for a while.
No node can tell this case from a restart. `move` has no such gap, since it takes the vote away first.

**Tests.** `a_registered_process_is_called_back_once_another_has_been_admitted_in_its_place` in `crates/control/src/tests/moves.rs`. Seed 77656 passed with the fix, but the race is rare, so searches say little here.
1,500 seeds that all pointed a name elsewhere, mostly the leader's, passed with the fix and without it. With the fix, so did 800 that added cuts.

## Numbered runs

We aimed a story at the gap (`names::repoint_for_some` in the simulator). The leader keeps the old address, and is cut off while the new process meets the other three voters.
One of those then changes sides. The leader commits with that one and the old process, and the other two elect a leader with the new one.
Seven of the first 300 seeds made two maps of one version: 13, 73, 78, 120, 133, 148 and 180.

The rule no longer depends on admission or on names:

1. A starting voter asks as before. Once enough have answered, it takes a number above every run of its node that it has heard of, and asks again.
2. A node syncs that run before it answers. The recovery ends with a round in which the asker heard of no new run, since a voter that restarted meanwhile may have lost its record.
3. Every Raft request and reply carries the newest run of each node. News in a reply makes the caller ask again, or give up a majority that is still forming, as it did before.
4. A process that knows of a newer run of its own node neither gives nor counts a reply. To others' recoveries it answers as a blank disk does.

Every majority has a voter that answered the new run. What that voter did before its answer, the new run knows. What it does afterwards carries the new run to the caller,
which is either the old process, or tells that one with its next request.

The numbers replace the stamps of random ids, with their two size limits.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How are runs ordered? | By a number that each takes after asking | By their arrival at each voter. A dead process's late request would lock the live one out, and voters would disagree. |
| When does a process claim the vote? | Once enough voters have answered | At its start, which saves a round trip. But a process that reaches only one peer would outbid the good one for ever. |
| What does an outbid process do? | It starts Raft afresh, while its data path goes on | Exit. The higher run may be of a process that died halfway, so a healthy node would stop. |
| Who enforces it? | The replaced process | Its peers too. That adds a second rule, and the model finds no need for it. |
| Demote each restarted voter, and promote it again, as `move` does? | No | It needs a leader, which a cluster that restarts as a whole does not have. |

The call back stays. Without it the old process would come back in and outbid the new one, which is safe but slow.

**Cost.** A voter's start takes one more round trip and two syncs in turn, its own and its peers'. So a voter whose disk hangs no longer helps another to restart. The time was not measured.

**Checks.** The exhaustive model now lets the earlier process go on, with three voters and with five. It loses an entry without either half of the silence in rule 4, or without the sync.
`crates/control/src/tests/runs.rs` checks the sync and the fresh start on real control planes.

## Beside a lost disk

One case was left, and listed as a limit. The new process commits an entry with a second voter of three. That voter loses its disk, and now resolves the name to the old process.
Its blank answer counted once every voter had answered, so the entry was lost. We gave the model a second lost disk, and it found that run.

**Fix.** A process that was outbid says so, until it has caught up again. Such an answer is no last resort while most voters are blank: the real disk may still be there, behind the other process.
Refusing whenever most voters are blank would be simpler. But then two emptied disks of three would need `recover`, with nothing to wait for.

**Cost.** If the new process has died meanwhile, there is no leader until the old one is restarted.

**Limit.** An old process that restarts is just a voter with an old disk. And a second disk that is old, with nothing to show it, is not blank. Both are two disks that forget at once.

**Tests.** `another_disk_can_be_lost_while_an_earlier_process_goes_on` loses an entry without this rule, without the blank answer, and without the repeated round.
`an_outbid_process_is_no_witness_for_a_voter_that_has_lost_its_disk` runs real control planes.
