# Peers remember how far a log had got (rule F10)

Models did all of this work.

## The problem

Only a node's own machine could show that its disk was old. So two cases lost sales in silence:
one machine that is [reverted with its boot record](bugs/x09-reverted-machine-is-proven.md), and two of three that reboot with old disks.

## The design

A *mark* is an incarnation and the length of its synced log. A node sends one to each peer at most every 5 ms for each link, up to 100 ms, and peers save them once a second.
When a link begins, each side returns the other's last mark. A log that is shorter has gone back.

| Question | Chosen | Why not otherwise |
|---|---|---|
| What is counted? | Bytes of the log | The first design (`4cfd0076`) counted batches, which only the boot record knew. It could show nothing after a reboot. |
| Which copies does a mark accuse? | Those that have not caught up in this process. Their streams are closed, so that they open again and repair them. | The first design dropped every proof. Quiet copies then stayed unproven in 11 simulator seeds. |
| Whose mark counts? | That of the incarnation which this one replaced | An earlier one may be of a disk that has since been replaced and refilled, whose log is rightly shorter. It [only voids proofs](bugs/new-second-start-hides-a-revert.md). |
| What if the election is quicker than the link? | An answer names the copies that have not had their say. While one of those takes part, the answer counts as unproven. | A wait alone would prove nothing. |
| And if all have rebooted, so that none is proven? | They wait 3 s for links, and then go on as before | Otherwise [one blocked port](bugs/x14-unlinked-node-keeps-winning.md) would stop every partition. |
| Does a folder that has gone back send marks? | Not until it is repaired | The operator may yet put the right folder back, and its log may be shorter than the wrong one's by then. |

We did not build two other ideas. The files' inodes and birth times show a restore of files, but no snapshot of a volume, and they would accuse every folder that was rightly copied to a new disk.
A copy of the mark on a second disk needs a second disk. The peers are one.

## Cost

- Up to 200 short messages a second from each node, or ten for each peer if that is more (not measured), and one small synced file a second on a node whose peers write.
- A restarted copy that has no link to another which answers counts as unproven, until it has caught up, or [that other is left out](bugs/new-restart-beside-an-unlinked-active.md).

## What is left

- **No peer that is up has heard from the node since its snapshot.** Those that are up then have the very bytes of a run in which the node stopped at its snapshot, and must serve in that one.
  The two intervals widen this by 10 to 100 ms, or by about a second for a peer that has stopped too. With a fixed 100 ms, the first tester's script fitted in that window in two runs of five.
- After a reboot of all, a peer that has no link for 3 s tells too late. So does one that misses a whole incarnation of the node.
- A process that is reverted as it runs and has no links gets its mark from the Raft leader, [which may be too late](bugs/new-revert-beside-an-unlinked-active.md).
- A [reverted voter](bugs/new-reverted-voter-resumes.md) can still lose an entry of the map that only dead nodes have seen, if no peer that answers has a later mark of it, or if its process runs on.

The first and the last two have tests that are expected to fail.
