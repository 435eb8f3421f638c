# Running beside older programs

## The problem

0.7.0 still spoke to every release since 0.2.0, only to tell old machines to stop. It also let 0.6.0 be a member, and so had to refuse moves and removals until the last such member was gone: their map would not record the address that was left.

That refusal advised removing the old members while they were down. With three old and three new nodes, following it raised the cluster version at once, which shut the old nodes out while they still had most partitions' majorities. All writes stopped.

## Options

| Option | Result |
|---|---|
| Check that the rest can serve before raising the version | One more refusal, with more advice to get right. An upgrade by new machines would stay impossible. |
| **Chosen:** admit no peer older than 0.7.0 | A leader raises the map to version 2 before it takes any order, so the refusal has no case left. |

Version 3 is still raised only once every member has named it. No order raises it, and none waits for it.

## What went

The handshake of protocols 3 to 5, the made-up lineage that stopped snapshots of 0.6.0, the forced election's wait of 3.5 s for leases that only 0.6.0 had, three checks in the admin client, and a switch in the node's memory policy. That switch was off in the data simulator, whose map never had a version. It now runs at the newest.

The cost: a machine that still runs 0.6.0 or earlier at an address that the cluster has left is no longer told to stop. The changelog says to switch those off.

## What stayed, against our first guess

- **The `cluster_version >= 2` branches in the map.** They look like talk with 0.6.0, but they replay its Raft log, which must give the same map.
- **`takes_fragments`.** Every node sends it, but the protocol is public, and an observer need not.
- **The guard against the made-up lineage.** A folder that it fenced still has it, and can be upgraded and started.
- **`upgrade`'s search for given-up nodes that still run.** It no longer understands them, so it refuses if anything answers in another control protocol, or hangs up.

## What this release cannot do for them

A node of 0.7.0 decides by itself whether its boot record vouches for its disk, and one of 0.6.0 whether to serve before it has heard a call. No message changes that code.
A folder or a map of an earlier release has no record of [its provenance](provenance.md), or of the addresses that it dropped. Two histories that differ only in those leave the same bytes, so the new code cannot tell them apart.

Telling a machine of 0.6.0 to stop is different: that was possible, and [we gave it up](#what-went).
