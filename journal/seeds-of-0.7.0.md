# The simulators' long runs before 0.7.0

## The data simulator

There was time for 75,000 of the 100,000 seeds, and they ran on three builds. No seed reported a lost write, or a hold that ended over 100 ms early.

| Code | Seeds | Failures |
|---|---|---|
| `82cbdcbd` | 0 to 19,999 | 3 |
| | 4,000 about clocks | 1 |
| That, with the changes of `52a48961` and `7f2f8d70` | 20,000 to 24,999 | 0 |
| `c8e57ba5`, with those and `0945c68c` | 25,000 to 74,999 | 10 |
| | 5,000 with 10 to 16 members | 1 |
| | 8,000 about clocks | 2 |

A model read their traces. Only the first two causes were confirmed by a change that made the seeds pass.

| Seeds | Failure | Cause |
|---|---|---|
| 7000, 28099, 29074, 33790, 37957, 38028, 53748, 1000000539 | A request is refused beside one slow disk. | Handovers to that node follow each other, and the last goes on after the node is called slow. Withdrawing it then makes all eight pass. |
| 5000002006 | A change's time is 148 ms before it was sent. | An agreed guess followed a frozen clock. [Fixed](bugs/new-slow-answers-confirm-a-guess.md#a-step-within-the-wait). |
| 16905 | The lag rises by 113 ms. | [A guess followed the first survivor.](bugs/new-guesses-follow-the-first-survivor.md) |
| 37925, 38034 | The lag rises by 90 and 229 ms. | [A guess was confirmed while behind](bugs/new-slow-answers-confirm-a-guess.md), and others followed it. |
| 72234 | The lag rises by 648 ms, where a freeze excuses 493. | Guesses went back to a frozen survivor, and [further by its answers' delay](bugs/new-far-survivor.md). |
| 5000005214 | A hold starts about 3 ms before it was sent. | The same delay, with no freeze. |
| 4636 | A node stays on record as absent. | Its partition [waits for `mend`](bad-blocks.md), so it cannot catch up. |
| 28401, 5000002646 | A block is unreadable on a disk that counts as intact. | That disk was corrupted before the cluster last came to rest, which ends the excuse. Probably the block was not yet read in the first, and an old disk brought it back in the second. The excuse now goes with the disk, and holds only for a process that has read the corrupted bytes. |

37925, 72234 and 28401 pass at `82cbdcbd`. Any change of the clocks' messages redraws a run, so we cannot tell whether those kinds became more common.

Seeds 75000..100000 ran on `02238e62`. In three of them the lag rose, by 72 to 763 ms: 88363, 88832 and 93287. They were [traced later](clock-limits.md#the-seeds).

## The control simulator

There was time for 55,000 of the 100,000 seeds. All ran on `057679c3`.

| Seeds | Failures |
|---|---|
| 0 to 54,999 | 7 |
| 1,500 that draw three or five copies | 1 |

| Seeds | Failure | Cause |
|---|---|---|
| 6779, 11467, 13073, 19443, 32610, 36191, 1000000145 | No leader is elected again. | [An old, blank disk takes the votes of a recovered cluster.](bugs/new-runs-of-another-lineage.md) Each trace has a recovery, then such a disk, then a claimed vote. No fix was run against them. |
| 38866 | Two maps have one version. | Two of five voters get old disks, in a cluster with three copies. |

A run from seed 55000 on `02238e62` was stopped after about 35,000 seeds. Six ended without a healthy cluster, and were [traced later](bugs/new-runs-of-another-lineage.md): 57605, 61318, 77234, 77788, 79992 and 89601.

### Seed 38866

1. Of six nodes, two voters are killed. A fault left over from the storm kills the only non-voter.
2. The other three voters commit map 25, and all lose power.
3. Two of those three get old disks. All but the third start.
4. The four voters' logs end at the same entry, and the non-voter knows of no later one. After 1 s they elect a leader, which commits another map 25.

This is the last row of [two old disks](two-old-disks.md), for voters. With three copies, four rebooted voters go on without the fifth, so that a power loss with one dead machine needs no `recover`.
Such a cluster is promised only one old disk at a time. The story expects more if there is a non-voter, and does not check that one ran. The simulator has no writes, so it shows only the lost map.

With five copies the four [wait](bugs/x08-four-do-not-wait-for-the-fifth.md). `two_old_voters_of_five_lose_no_entry_with_five_copies` passes,
and the same steps failed with three copies, until [the four waited there too](trusting-the-boot-record.md).
