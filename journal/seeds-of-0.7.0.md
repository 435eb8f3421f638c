# The data simulator's long run before 0.7.0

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
| 28401, 5000002646 | A block is unreadable on a disk that counts as intact. | That disk was corrupted before the cluster last came to rest, which ends the excuse. Probably the block was not yet read in the first, and an old disk brought it back in the second. |

37925, 72234 and 28401 pass at `82cbdcbd`. Any change of the clocks' messages redraws a run, so we cannot tell whether those kinds became more common.
