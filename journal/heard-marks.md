# Peers remember how far a log had got (rule F10)

This describes 0.7.0. The parts that only voided proofs, and the wait of 3 s, [have since gone](trusting-the-boot-record.md). Models did all of this work.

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

- **Two old disks of three, of which no peer that is up has heard more.** All three then have the very bytes of a run in which they lost power at the snapshots, and must serve in that one.
  The two intervals widen this by 10 to 100 ms, or by about a second for a peer that has stopped too. With a fixed 100 ms, the first tester's script fitted in that window in two runs of five.
  A peer that misses a whole incarnation of the node has no mark that counts.
- [A process that is reverted as it runs](trusting-the-boot-record.md#a-process-that-is-reverted-as-it-runs), where nothing shows that.

We first gave this proof for one reverted machine too. There it assumed that two restarted nodes must serve without the third, which was our own choice.
