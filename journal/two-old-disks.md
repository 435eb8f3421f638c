# Five copies, and two old disks (rules F4 and F5)

This describes 0.6.0, which left the last row open. That row [now waits too](bugs/x08-four-do-not-wait-for-the-fifth.md): we were wrong to put a promise of service before a sale. The voters [now wait with three copies too](trusting-the-boot-record.md). Models did all of this work.

## The problem

A write is on A, B and E, and C and D lack it. A and B come back with old disks, after reboots or on other machines, so no [boot record](restarts-on-the-same-boot.md) shows it.
An election took only one unproven copy for old, so any four answers decided it. It lost the write whenever E's was the missing one.

| E's answer is missing, and | What tells it from a power loss with one dead node | Now |
|---|---|---|
| E is loading. The election waited 0 ms for it. | E is up. | Waits |
| E's disk is slow. It waited 20 to 300 ms, and ignored the answer of a node that is marked as slow. | E is up. | Waits |
| E's disk is so slow that it has yet to register, or its data path is stuck. The map calls it dead. | It calls the leader. | Waits |
| Only the leader does not hear E. | A copy has a link to it. | Waits |
| C or D never lost power. | That copy is proven. | Waits |
| A is empty, damaged or known to have gone back, and only B looks sound. | Only three copies have come back. | Waits |
| Another copy is missing too, but had been excluded (F7). | The same | Waits |
| All four have rebooted and look whole, and none hears E. | Nothing | **Loses the write** |

The rule is now that *every* unproven copy may have forgotten, with two exceptions: nobody is left to wait for, or it is the last row.
For three copies or fewer, that decides exactly what the old rule did.

Our first fix took "dead" from the map, and its test slowed only the disk's copies. A tester, a model, slowed the Raft file too, to 0.4 s a write. E then needed seconds to register,
was declared dead 0.38 s after the leader's election, and all 12 seats that were tried were sold twice. Such a process had always called the leader ten times a second, through a peer if need be,
but without its id. It now gives that, and the last row applies only once a leader has listened for 1.2 s and heard no call. A process that is paused, or has yet to open its Raft file, makes none.

## The voters

Five Raft voters had the same fault, and there it needed no absent node. Three answers with older logs outvoted E's newer one, so that an entry which only E holds could not block
elections after E's death. A map that goes back can forget a move, and with it the copies that have the writes. A rebooted voter now:

- gives silent voters 1 s to answer, and asks the non-voters meanwhile;
- votes for no log that is older than that of a voter which still answers, since that one can lead;
- votes for no log that lacks an entry which any answer knows to be committed. Non-voters keep the map, so they know of such entries;
- with five copies, takes no other rebooted voter's word in place of a silent one's, if some voter has not rebooted. Our first fix lacked this rule.
  With three copies it would turn a partial power loss into a `recover`, and two old disks would still lose their writes.

That rule by itself would have opened another hole, which a failing test pointed to. Copies are opened, and marked as gone back, only under a leader. With none, a reboot would erase
the evidence. So a Raft file that the boot record shows to be old now notes that itself, and is no witness until its voter has recovered.

## Why the last row has no fix but to wait

| | Run 1 | Run 2 |
|---|---|---|
| 1 | All five lose power. | C and D lose power. The disks of A and B are copied. |
| 2 | | A, B and E acknowledge a write, and lose power. A and B get the copied disks. |
| 3 | A to D start. E never does. | A to D start. E starts later. |

In step 3, A to D have the same bytes in both runs, and hear nothing from E. They must serve in run 1, since any four copies must recover from a power loss.
They do so after some time, and in run 2 E starts after that. So a wait of any length only moves the case, and a process that has not started yet is no different from a dead one.
Three copies have the same limit when both holders of a write go back.

| Option, reasoned about and not built | Why not |
|---|---|
| Wait for all five after a power loss | It gives up that promise. |
| Commit on four of five | Any four answers would then have a sound holder. But two deaths would stop writes. |
| Each copy records how far the others had got | C and D were off while the write was made. |

## Cost

- If three or four of five copies lose power at once and one of them stays dead, the partition now waits for an operator, though a power loss on all five would not.
  That is odd, but here refusing is possible. `status` says that nothing is lost unless a disk was restored. If they are voters, the way on is `recover`.
- After a power loss, a partition waits for its slowest copy to load. With a voter missing, the first leader comes 1 s later, and then listens for 1.2 s.

## Tests

`two_old_disks_of_five_*` in `crates/cluster/tests/cluster/elections.rs`, and `reboot_with_two_old_disks` in the control simulator. `testing/mutations/old_disks.toml` breaks each part.
