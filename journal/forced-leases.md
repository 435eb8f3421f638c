# A forced election outwaits the old active (rule T4)

[The manual](../docs/recovery.md#waiting-partitions) describes the result. Models did all of this work.

## The problem

An ordinary election stops the old active through its copies: most of them promise a newer epoch. A forced one has no such majority, so only the rules about
time stop it. From ten members on, those let five nodes serve for a [lease](witnesses.md). `recover` slept for that long, and `force-election` did not.

We first took this for a missing sleep. Asking when the sleep should begin showed a worse fault. Members told the time to any peer with a link, even to one that
an operator had left out. So nodes that had lost only their control connections sold beside the new active *for as long as the cut lasted*, at any size.

## The design

1. The map has the version of its last forced election or recovery. A node tells the time to no peer whose map is older. The question waits on its link, so a
   healthy peer that gets the map a moment later loses only that moment.
2. The controller publishes such an election only once every live member has reported that map. From then on, nobody else can hear from most members.
3. If there are ten members or more, and any has not reported, it waits 3.5 s more. Removed nodes count as members, since they may not know of their removal.

`controller/leases.rs` is the only place that waits. `Step::Force` and `Map::recover` are the only ways to an election without most of the old copies.
Undoing a joint phase and rule F7 both need such a majority. Marking a member as lost elects nothing.

| Option, reasoned about and not built | Why not |
|---|---|
| Sleep in the command, as `recover` did | A command that is interrupted, or an embedder's call, skips it. And the leases are renewed meanwhile if any links are up. |
| Count from when the nodes were declared dead | That says only that the leader does not hear them. |
| Tell the time to no node that the map has as down | A wrong suspicion would stop partitions that nobody has given up, for as long as there is no leader to end it. |
| Wait at any size | Up to nine members there is no lease to wait for. |
| Read the leader's clock twice | One leap would end the wait. It adds up the gaps between polls instead, each as at most 100 ms. A new leader starts again. |

## Cost, and what is left

- A forced election waits for a heartbeat of each live member, and in a large cluster for 3.5 s. A `recover` there that must also force partitions waits twice.
- A request that the old active had already evaluated can still be acknowledged. It was sent before the new active served, and is among the losses that the operator accepted.
- Nodes that are most of the members tell each other the time, so [nothing here stops them](old-machines.md). Five machines that freeze together, clocks and all, woke with the rest of their lease, so [leases are now deleted](bugs/x19-frozen-five-sell-again.md).

## Tests

`a_forced_election_*` in `tests/identity/forcing.rs`, on 5 and 11 real nodes. `crates/cluster/tests/cluster/elections.rs` has the wait's start and length, and `scripts/mutations T4` breaks them.
