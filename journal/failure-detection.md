# Telling a dead node from a slow one

A killed node's partitions must take writes again within 1 s, even if it was the Raft leader, and
overload must cause no failover. One timeout cannot do both: it would have to be short for the first
and long for the second. Overload makes heartbeats late, but breaks no link, so links decide.

| Evidence | Declared dead after |
|---|---|
| Its control connection failed, and no peer has a link to it | At once |
| No peer has a link to it | 300 ms of silence |
| None | 1,200 ms of silence |

"No peer" needs at least one node that shares a partition with it and is itself in touch. A new
leader is told how long its predecessor was silent, so it does not start that wait again.

Silence counts only while the coordinator could have heard. A gap in its own polling counts as one
heartbeat interval at most, and nothing counts while it hears no node but its own.

In the crate's model, with 5 ms ticks, the tests bound recovery at 30 ms after a kill, 330 ms
without a reset, 130 ms from a new leader's start, and 1,250 ms after a freeze.

## What the model found

- Two nodes killed together vouched for each other for 300 ms, because each one's last heartbeat
  listed a link to the other. A node whose connection has failed is no longer an observer.
- A node that was only a move's new copy had no observers, and took the full 1,200 ms.

## Cuts (F6)

A cut between one pair changes nothing while the active still reaches a majority. If it does not for
400 ms, an excluded copy that it can reach is readmitted. Failing that, the epoch is raised, but only
if another copy reaches a majority, and at most once in 3 s. The cut-off active has the longest log
and would win again, so its answer is left out whenever the others are decisive without it. It gets
the partition back only when it is in step and linked to the other copies.

A node that cannot reach the leader is declared dead although its links work. It gets no maps, so it
could take part in no election anyway.
