# Going on after losing a site

On `east,east,east,west,west,west`, losing the side with three Raft voters left 2,048 of 4,096 partitions down for good:
`force-election` needed a leader. So did a power cut after which one machine of three stayed dead.

## A new Raft group

| Option | Verdict |
|---|---|
| Rewrite each survivor's Raft file offline, as etcd and Consul do | A step on every host, and a restart, which makes every copy unproven. |
| A second founding, with a new id | It fences well, but a survivor that misses it is fenced too, and must be emptied. |
| Install a snapshot with a far higher term and index | Chosen. It works on running nodes, and Raft itself brings it to a survivor that missed it. |

The survivors' map may be behind the lost side's by any amount, and their copies may have promised epochs that it does not
show. So each counter jumps to the next multiple of 10^12. For the same reason F7's witnesses are forgotten: a copy may have
been readmitted since.

Non-voters kept no map, so restarted ones had nothing to go on from. They now store it in the background, at most once a
second. Storing each change before using it would have put their disks on the way of every failover.

## Two steps

The takeover decides nothing about data. The lost members stay in the map as lost, the usual elections run, and the usual
force ends what still waits. We first planned to cut each partition down to its survivors in the same step. But that step
has no positions to go by, and a restarted survivor that had not registered yet could have lost to an empty copy.

## Fencing

The given-up ids are in the snapshot, so a survivor refuses them from its disk, before it has a feed. Otherwise the lost
leader could supply that feed. A refused node marks its folder and stops, and each next leader of the lost side does the
same. A side that runs and reaches no survivor cannot be stopped without leases, which would stop every cluster that has no
leader, and would trust clocks.

Where the survivors have the leader, nobody is given up. But holds need most members' clocks, so forcing marks the dead as
lost at once, when they are half or more.
