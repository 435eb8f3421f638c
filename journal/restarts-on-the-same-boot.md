# A restart on the same boot is like a pause

Rule F9, which [now needs a setting](trusting-the-boot-record.md). [The manual](../docs/recovery.md#restarts-and-reboots) describes the result. Models did all of this work.

## The problem

Every restarted disk was taken to be possibly old. So when all of 8 nodes were killed and 7 came back with good disks, 37.5% of the partitions waited for
`--accept-data-loss`. With 2 of 3, all did. A plain Raft store comes back from both, because it trusts its disks. We wanted that, and still to catch an old disk.

## The design

The rules already cover a pause of any length. So the new process has only to show that it knows all that the old one had promised. There are three ways not to.

| What can have happened | A copy notices by | A voter notices by |
|---|---|---|
| The folder has gone back, or is damaged | The log's last sync: the random name of its run, and a position | A checksum of the Raft file up to its last sync |
| The old process had not caught up itself | One bit for each proven copy. A deletion clears it before it is journaled. | The newest log that its recovery heard of, which the file must reach |
| The node has run elsewhere since | Each registration must replace one of this record's processes | A peer names a newer [run](bugs/new-displaced-process-votes.md) |

These are in a second file of the [boot record](boot-record.md). The log thread, the link thread and the control plane each write their own slot of it, with no lock between them.
The slot of proofs names the other two slots' *origins*, which change at any break. So nothing has to be cleared in order, and a start may die at any point.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How is a sync recorded? | One `pwrite` of 30 bytes for each group commit | The clock's JSON file and rename: five calls or more. A mapped file: it saves 1 µs, needs `unsafe`, and a full `/dev/shm` would kill the node. |
| A clone beside its running original | The file is locked, and the clone runs without one | Reading it anyway: the original goes on acknowledging after the clone has read it. |
| A record that was restored with its folder | The checksums include the file's inode and time of birth | Refusing any storage but tmpfs: local clusters keep theirs in their own folder, and a copy can be put on tmpfs too. |
| The record cannot be written | It is emptied. If that fails too, the node stops. | Going on: the outdated record would vouch for an old disk. |
| The manifest's generation | Left out | An older manifest either leads to the same last sync, or names files that are gone, which is damage. |
| Does a wrong Raft file clear the proofs? | No. Each part rests only on its own file. | Clearing both: the voter starts long before the log has loaded. |
| What does the voter do? | It resumes the old process's run | A new run that counts its own disk as one witness: see below. |
| When? | Once enough voters have answered for F5, or most have and 1 s has passed | At once: it would serve a moment before a live peer could say that its lineage was replaced. |

## Wrong guesses

- **"A registration counts if it replaces one of the record's processes."** A runs here, B elsewhere, and C here replaces B and dies before it clears anything. D then replaces C, and looks like an heir.
  So a process enters the list only as it asks to replace one that is in it.
- **"Each voter keeps the last run that it heard of, and vouches for it."** That has the same hole, and another when the voters change: B can be promoted without one of them ever meeting it.
  Numbered runs travel on every Raft message, and resuming one needs no new argument at all.
- **"Any two of three now come back."** Only if they died within milliseconds. A killed voter of three [was demoted at once](bugs/k52-restart-after-a-death.md), and the group then needed both others.

Three real nodes, of which one is killed first. It and one other restart. The time is until all 4,096 partitions have taken a write, in a debug build on a busy machine, with three runs each:

| The first dies earlier by | Demoted at once | After 3 s (`27d3da40`) | **After 0.5 to 1 s** |
|---|---|---|---|
| 0 | 2.1 to 2.2 s | 2.1 to 2.2 s | 2.0 to 2.1 s |
| 50 ms | None served in 8 s | 2.1 s | 2.1 s |
| 500 ms | None | 2.0 to 2.1 s | 2.0 s |
| 1 s | None | 2.1 to 2.3 s | None |

We first dropped the early demotion. That broke something that 0.5.0 survives: one of three dies for good, and a second *reboots* 1.5 s later. So it is back, with a short
delay. The leader looks every half second, which gives the range.

## A folder that is known to have gone back

At first such a folder only lost its proofs, and F4 takes just one of the unproven copies for old. With five copies, a commit was on three. Two of those
came back with old folders, logged that they had, and were elected from with the two that never had the commit. Now their copies count as lost until they are proven.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| What is the evidence? | The log lacks the recorded sync of the recorded run | Any failure to keep the proofs: one damaged partition would make all the others lost. |
| Where is it kept? | A journal entry, which the same repair clears as damage | The boot record: the next sync overwrites it, and a reboot loses it. |
| Is it damage? | It has its own mark, which the election after `recover` ignores | The same mark: `recover` from restored folders would wait, or would have to ignore real damage. |

**Wrong guess: "only a shorter log has gone back."** We compared lengths, to spare a newer folder that had run elsewhere. But a log that is refilled starts again from 0, and a start on a
still older backup lowers the mark. In both cases two old folders then looked longer, and a test with real nodes sold seats twice. Now length proves nothing.

- **The right folder must be able to return.** A start on wrong folders replaces the marks, so the right ones then counted as lost too, and the cluster needed `force-election`.
  The record now also keeps the mark of the folder that was *set aside*, and one bit for each copy that has neither led nor followed since. Those copies are merely unproven when it returns.
  One bit for the whole node would have been simpler. But among eight nodes, some partitions heal while others wait. The record keeps one such folder, the earliest that is still of use.
- **A process that syncs nothing** could have let a checkpoint forget the recorded run. So a load that matches renews the mark at once. The simulator checks that no sound disk is ever taken for old.
- **A partition that has never served** has no lost copies, or emptied folders could not be founded again on the same boot. Seed 149 lost a committed branch record there, and at first we had the fault
  leave such partitions out. That hid a gap: two old folders and a dead node passed for a power loss. Now that election waits for the fifth copy, which a new partition needs anyway, and the fault spares none.
- **A false alarm.** The simulator's check of a folder that was set aside took the proofs of any other log for those of a later one. In seed 4475 a node loaded a damaged log and then an empty one,
  and registered on neither, so its proofs were older than both. The check now knows the order of the loads.

## Cost

Eight nodes and the load on 32 cores, with the records in `/dev/shm`. Four runs each, in turn, with every answer checked. The `pwrite` alone takes 1 µs from Python.

| Load | | Before | After |
|---|---|---|---|
| Plain, 500 writes/s | p50, ms | 1.36, 1.29, 1.35, 1.41 | 1.38, 1.48, 1.33, 1.39 |
| On-sale, 700,000 writes/s | p50, ms | 7.1, 6.1, 6.1, 6.0 | 5.8, 7.0, 6.7, 6.2 |
| | p99, ms | 18.6, 11.4, 10.9, 12.2 | 10.4, 12.8, 14.1, 11.2 |
| Both | CPU, s | 312, 296, 295, 296 | 296, 291, 295, 296 |

## What it cannot do

Whatever a paused process could do wrong, a restarted one now can too.

- **Most nodes come back on old machines, out of the others' reach.** That is so after `recover --replace` gave them up, or after they all moved behind the same addresses. To them it looks exactly like
  a crash of all from which one has not returned, so they serve from old data until they meet a newer node. Before, two of three that had restarted waited for the third. [No fix is possible](old-machines.md).
- **The record goes back in place together with the folder**, as when a virtual machine is reverted with its memory. That is noticed only if the node has restarted since that state.
- **A sole voter** still waits for an operator, and **a reboot** still proves nothing.
- **Three nodes that stop more than half a second apart** need the last two, since the first has lost its vote.

## Tests

`tests/identity/restarts.rs`, `restarts.rs` in each simulator, and the chaos kinds `kill-all` and `kill-all-old-disk`. `scripts/mutations F9` breaks each part.
At first the control simulator missed a voter that resumes before it has caught up: its story kept that voter from hearing enough others to get so far.

Nothing has been run under systemd or Docker themselves. We made their conditions with `unshare` and `setpriv`: at each start new mount, process, IPC and host name namespaces, a read-only root
and `/proc/sys`, a private `/tmp` and `/dev`, no capabilities, and a user of its own. Three nodes were killed under load, and two restarted. One run each:

| The record's folder | 200 sold seats were read back |
|---|---|
| Mounted from the host's memory, with mode 700, as by the unit or the manual's `docker run` | Yes |
| A new folder inside a mounted one of mode 777 | Yes |
| That mounted folder itself, or another user's | No: the nodes wait, and their logs name the folder |
| The container's own `/dev/shm`, or any folder with a new boot id | No: the nodes wait, as after a reboot |

The unit needed no change. The manual's `docker run` lacked `--user`.
