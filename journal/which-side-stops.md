# Which of two sides stops

## The problem

After a takeover, the nodes that were given up may run again. When the two sides meet, just one must stop. Three fixes to this rule each caused a new bug:
each changed what one end of the meeting concludes, and left the other end as it was.

## The design

Every handshake carries a `Side` (`crates/control/src/side.rs`). Both ends put the same two sides through one function, which gives each a rank, and the lower one stops.
Two sides that have parted never tie. So a wrong guess inside the rank can stop the wrong side, but cannot let both go on. In order of weight:

1. A takeover is **void** if the other side has removed its survivors, or if each of its members has been removed there or is an **idle copy**: the other side has
   that node at another address, and no client has written since the takeover.
2. A side that took over outranks one that did not.
3. A side outranks one that still has one of its survivors as a member, since that one would call, and be told to stop.
4. A side that clients have written to since they parted outranks one that they have not.
5. More survivors, and then the lower ids.

The rules about writes stop only a side that has acknowledged none. With its first write, the verdict is again what it was before them.

## The cases

A took over, and B is the other side. "Idle" means that no client has written to it since.

| A | B | Stops | By |
|---|---|---|---|
| Survivors where they were | The lost site, whatever its disks | B | 2 |
| Survivors replaced, or grown | The lost site, even with a survivor that came back to it blank or on an old disk | B | 2 |
| Survivors unknown to B, whose disks are older | The lost site, or a lone forced node | B | 2, 5 |
| A copy of some nodes' disks, or the folder that a move left behind; idle | The cluster, whether the originals run, are down, blank, moved or removed | A | 1 |
| Survivors that have all moved, and added none; idle | The lost site, with a leader | A, which has acknowledged nothing | 1 |
| The same, or a copy, but written to | The lost site, or the cluster | B | 2 |
| Cut off and forced | Has removed them, and may have had a takeover since | A | 1 |
| Written to | Forced too, and idle, with any number of nodes | B | 4 |
| Written to, or idle | Forced too, and the same | The one with fewer survivors | 5 |
| A takeover by 0.2.0 | Any of these | As above, with the present members as survivors, and written to | |

- Nodes that the losing side added stop with it. The winner hears of them from the nodes that it gave up, and refuses them if they call.
- A node stops for a look only if the other end has a leader. So one old machine that is switched on stops nothing.
- Restarts and the operator's word change no rank. A node that has not registered judges by its disk.

## Options

| Option | Verdict |
|---|---|
| Call the survivor's address, and disbelieve the takeover if the original answers | Tried, and [undone](bugs/new-blank-survivor-shields-old-site.md). The copy was never stopped, and a blank node passed for the original. |
| Give each disk an id, and let a side win if it has run the survivors' disks since | It stops a cluster that was recovered from a disk snapshot, with all that it has sold, once the lost site returns. It also misses an original whose disk was replaced. |
| Rank by how far a side has grown | An operator can grow the wrong side too, and growth says nothing of what would be lost. |
| Stop both when in doubt | Never a wrong answer, but a forced copy would still stop the cluster. |
| Ask which side has something to lose | Chosen. A node's vitals say when it has acknowledged a write, and the leader records the first after each takeover. |

## What no rule can know

A copy that was forced and then written to has the same disks, maps and messages as a survivor that was restored from a snapshot and serves, beside a lost site that has returned.
Only the operator knows which it is. We keep the takeover, as the operator last ordered. Likewise if both sides were forced and written to.

## Costs and limits

- Control protocol 5, and a new command in the Raft log. Each handshake carries the members' addresses.
- The record follows the first write by a heartbeat and a commit. A side that loses its leader within that time counts as idle until it has one and takes another write.
- "Idle" counts from the takeover. Until its first write, the real cluster can lose to a stale side that has been written to. Its data stays in its folders, and the manual has the way back.
- A side that takes its first write just as the two meet [may lose some of its nodes](bugs/new-first-write-at-the-meeting.md), or stop with that write.
- The addresses of the other side's added nodes are kept in memory only.
