# Nothing that can go back with a machine vouches for it (rules F9 and F10)

[The manual](../docs/recovery.md#restarts-and-reboots) describes the result. Models did all of this work.

## The problem

The failure model lets one disk come back old. But a virtual machine that is reverted with its memory takes its [boot record](restarts-on-the-same-boot.md) back too, and that vouched for the old disk.
A tester, a model, paused node 2, copied node 1 with its record, sold 20 seats on nodes 0 and 1, and killed all three. Node 1 was reverted, and started with node 2. All 20 seats were sold again, and `status` said healthy.

0.7.0 had patched [this](bugs/x09-reverted-machine-is-proven.md) five times with [peers' marks](heard-marks.md), and called the rest impossible.
Its proof assumed that two restarted nodes must serve without the third. Nothing forces that.

## The options

| Option | One reverted machine | All die, and one stays away | Verdict |
|---|---|---|---|
| Trust the record, and refute it by marks (0.7.0) | Loses writes unless a live peer has heard more | Serves by itself | Each patch left a case |
| Delete the record | Safe | Waits | It could no longer accuse a disk, and restarts would move holds |
| **It accuses, and vouches only with `trust_boot_record`** | Safe by default | Waits, or serves with the setting | Chosen |
| Trust it unless the machine is virtual | Safe if the guess is right | Depends on the machine | A hypervisor can hide, and a container can be checkpointed |

The rule is one statement in `Inheritance::new`, which drops the two facts that vouch. The record is still written in full, so the setting takes effect at the next start.

With the setting, the operator has said that no revert happens. So we deleted what only voided handed-on proofs: `unasked`, `proven_since`, `refutations`, a slot of the record, and the voter's check of its record against a mark.
That check was also what called a restart just after a reboot a revert. The leader still reads `inherited`, which only 0.7.0 sends, since such a node trusts its record during an upgrade.

Five voters with three copies had the same kind of exception: four that had rebooted went on without the fifth, so that a power cut needed no `recover`. [Two old disks then lost a map](seeds-of-0.7.0.md#seed-38866). It is gone too.

## The operator's word

We expected `force-election` and `recover` to cover intact disks, since their dry runs say "nothing is lost unless". But both demand `--accept-data-loss`, and `recover` gives the missing node up for good.

| Option | Verdict |
|---|---|
| A second flag on those two commands | It would still begin a lineage and fence the missing node, for a fault that lost nothing |
| Restart with `trust_boot_record` | The first untrusted process has dropped the proofs by then, and a reboot leaves none |
| **`vouch`** | Chosen. It gives a process just what a trusted record would have: its voter resumes the run in its Raft file, and its copies are proven. No new rule is needed in Raft or in elections. |

The word carries the process's ticket, so a late one cannot reach the next process. It does not outrank evidence: empty, damaged and accused copies stay lost, and so does a Raft file that has missed a run.
Our first advice asked only about the disks. But machines that a `recover` elsewhere has given up have intact disks too, so it now names that case.

**Wrong guess: "marks overrule the word."** They did for copies, but a node checks them only once it has registered, and that takes a leader. A tester vouched for an old disk beside a peer whose `peers.json` showed it.
The two elected a leader, and a committed `drain` was lost in 10 runs of 10. In 4 of those the intact node did not stay up. Where we read its log, it said that another process had started as it.
So the command now waits until the named nodes have loaded, compares their saved marks with their logs, and leaves out those that are behind. The voters could compare marks among themselves, but would then need the host's log before each recovery, for a check that only a false word needs.
We first refused the whole command. But four of five voters with one old disk can rightly go on, as `chaos` demands.

**Wrong guess: "the named nodes have the evidence."** `status` names only the restarted nodes, and a registered process gave no marks at all. So the best witness, a peer that had run all along, was never asked.
On three real nodes, the advised command took an old disk that this peer's mark showed. So did a second `vouch`, for just the node that the first had left out.
The command now also asks the other members, for up to 1 s each and side by side. One that does not answer is passed over, since the missing node never will.

**An accusation must end.** `chaos --faults 200 --rate 80000 --seed 10968` failed at fault 63: `vouch` left out a node whose old disk had been healed 15 s before, and 301 partitions waited.
We suspected the zero run that marks an accused Raft file. But the cause was the boot record's flag, which only a voter's recovery moved into that file. A non-voter kept it until its next reboot, which in turn ended it even if the disk was still old.
A non-voter that had been rewound kept its zero run for good.

| Option | Verdict |
|---|---|
| Accuse only voters | Not built. The operator would not be told of a non-voter's old disk, and after a reboot a rewound one would be believed. |
| Clear the flag at the registration | Not built. It misses the zero run, and a reboot would still end the accusation early. |
| **Write the zero run at the start, on every node, and turn it into "no run" at the registration** | Chosen. The accusation has one place. To Raft, no run is as old as a zero run, so only `vouch` sees the change. |

From the registration on, the copies keep their own accusations.
With both fixes, 400 seeds of the control simulator passed. The same `chaos` command got through six kills of all nodes, and broke no promise about answers in 66 million requests.
But it failed after 78 faults, with no final read: all nodes were still overloaded after 60 s. The machine had a load of about 90 on 32 cores, and we have not told that apart from [a backlog on disk](bugs/x85-backlog-outlasts-restarts.md).

## What it costs

| Event | 0.7.0 | Now, by default |
|---|---|---|
| A cut, a pause of all, a rolling restart, a lost zone, or a blip of the whole network after that | No operator | No operator |
| All processes die, and all return | No operator | No operator |
| All processes die, and one stays away | No operator | `vouch` |
| Two copies of a partition die together, and one returns | No operator | `vouch` |
| A voter restarts while another of three, or two of five, are dead and still have their votes | No operator | `vouch` |
| A power cut, and one of five voters stays away | A leader, but `force-election --accept-data-loss` for that node's partitions | `vouch` |
| A power cut, and one of three stays away | `recover --accept-data-loss` | `vouch` |

In one run on three nodes, they had registered 1.1 s after the command, of which 1 s is the wait for silent voters. After a power cut, new holds also [wait for the missing node's clock](early-holds.md).

**Wrong guess: "a restart beside a lost zone needs nobody."** Our test of the first row restarted a voter under 3 s after a new leader had taken over, so the zone's two voters had not been demoted. Three of five were then unproven or dead, and the cluster waited.
That is the fifth row. The test now waits for the demotion.

## Marks without a timer

After a reboot of all, an election waited 3 s for links, over which marks were returned. A witness with a blocked link port told too late, though its mark had reached the leader in its first heartbeat.

Now a relayed mark accuses as a link's does. A node's vitals list the marks that it has checked, and its answers count only once those are all that the leader has. The node lists a mark only after any accusation is synced and its answers are replaced.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who compares? | The node | The leader: an honest node's answer can be older than its last mark, so only the node can tell whether it is behind. |
| Where does it say so? | In its vitals | In each answer: every new leader would cost a sync and 4,096 answers more. |

The leader has marks only of nodes that have lost a link or restarted, so a failover after a plain death waits for nothing more.

The 3 s had [a second job](bugs/x14-unlinked-node-keeps-winning.md): links break ties. An election among unproven copies now waits until one has links to most copies, before which none could commit anyway.
It then gives the others the 300 ms that a preferred copy always gets. That wait bears only on who wins.

## A process that is reverted as it runs

It has its proofs in memory, and needs no record. To itself, it has been paused.

**What Linux shows.** We read the kernel's patches and others' reports, and had no machine with either device.

| Source | Result |
|---|---|
| The VM generation id (`vmgenid`) | The driver only reseeds the kernel's random numbers. It shows the id to no program. A uevent for it was added and reverted, and would come after the process has run again. |
| The kernel's log line about that reseed | It needs a privilege, and is as late |
| **`/dev/vmclock0`** | Its page has a generation counter, if the hypervisor sets a flag for it. That changes before the machine runs again, and not in a live migration. |

A node that can read the counter does so at each step of its link thread and for each control message, and stops if it has changed. The counter is also part of the boot record's checksums.
The tests use a file in place of the device, so no real hypervisor has run this, and we have not measured the reads.

**Marks for voters.** Marks came only over links or from a leader, so a reverted voter could elect one first. Now each control message carries the mark that its sender has of an unlinked receiver, which checks it before anything else.
A Raft request also carries its sender's own mark, and is dropped if the receiver has heard more. Otherwise a reverted leader could append a second entry with the id of one that it had forgotten.
We first meant to put marks in the handshake, since a revert breaks connections. It does not break an idle one, as between two followers.

**Lost links are no evidence.** Every revert loses them, but so does every blip. After the loss of a zone, one blip would then leave no proven copy.

**What is left cannot be closed.** Take three nodes, of which C has been cut off since a time T, and A is dead.

| | Run 1 | Run 2 |
|---|---|---|
| At T | B is paused. | A snapshot of B is taken. |
| Then | A dies. | A and B acknowledge a write, and A dies. |
| Then | B wakes, and C is reached again. | B is reverted, and C is reached again. |

If the hypervisor shows nothing, B and C have the same state and get the same messages in both. They must serve in run 1, or a pause and one death would need an operator. So they serve in run 2.
A mark is a length, so it also shows nothing once the reverted log has grown past it. That takes writes, and so links to other nodes that lack the mark.

## Unchecked files

`peers.json` had no checksum, and any higher mark was believed. One flipped bit stopped a healthy peer, whose copies then counted as lost. It now has a CRC-32C.
The file of 0.7.0 counts as missing, which can only accuse nobody. We did not let it accuse without stopping anyone, since a false accusation also costs a copy.

We then read every file that a node loads. The Raft file, the lineage's label and the boot record have checksums. The files that name the folder's node and application stop only their own node, and `turns.json` stops none.
A peer that still runs 0.7.0 can send a damaged mark until it is upgraded.

## Tests

`tests/identity/restarts.rs` and `heard_marks.rs` on real nodes, `crates/control/src/tests/forgetting.rs`, and `crates/cluster/tests/cluster/elections.rs`.
Both simulators set `trust_boot_record` in even seeds, and `chaos` plays each `kill-all` both ways. `scripts/mutations F9 F10` breaks each part.

At `2114b54d`, the control simulator's first 4,000 seeds passed, and all but two of the data simulator's first 6,000. In seed 485 a write applied behind a refused read of its pipeline, and in 4544 the clock lag rose by 203 ms. We traced neither here.
Five nodes were upgraded from 0.7.0 one at a time, with a kill of another after each, and kept every write. After a kill of all five, they were healthy again in 1.2 to 1.3 s with either version, with every active at home.
