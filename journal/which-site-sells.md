# Which site sells

## The problem

Ordinary switchovers lost nothing. But testers who interrupted them left both sites selling in three ways, and no simulator ran any of it.

## The simulator

`seats/standby/tests/simulation` runs the commands' own code, each in a thread that waits for its turn before a call. A site is a real `Map` and one partition. Calls fail, read old maps, lose their answers or arrive late. Commands are killed and frozen, and sites die, are recovered from old maps, or are deployed anew.
At the end the faults stop, and an operator does only what the errors say. That must lead to a seller, a standby, and a gateway at the seller.

It is not in the control plane's simulator. The commands block, and know Raft only as a compare-and-set with old reads, which that one checks already. Parcels and the follower's stream are not simulated.

The commit "Simulate two sites under a careless operator" has it with the rules of 0.8.0. Of 20,000 seeds:

| Failure | Seeds |
|---|---|
| `switch` opens a second seller | 4 |
| The site that was promoted last is fenced, or made a standby | 128, 12 |
| A follower reaches both sites, and leaves both selling | 2,452 |
| A gateway starts at an empty site | 600 |
| A cancelled switchover stops the sales | 100 |
| Both sell, though every promotion reached both (new) | 112 |
| A gateway never finds the site that sells | 149 |
| An error names no step | 11,078 |

## The switchover's decision

| Option | Why not |
|---|---|
| In the standby's map alone, as in 0.8.0 | The source cannot sell again while the standby is down, so a death anywhere in the pause needs a forced promotion. |
| The same, and read the source once more before opening | A read is old as soon as it returns. |
| **Chosen:** the source stops with no switchover named, and names it once the standby has everything | One more commit in the pause. The doubt lasts one round trip. A source that has named it is in just the state that 0.8.0 left, so no format changes. |

## Promotions that missed each other

| Option | Why not |
|---|---|
| A standby adds 3 if it names a switchover, as the tester proposed | It is then wrong when the same two promotions come in the other order. |
| The generation is the Unix time | It needs no operator, but a wrong clock would send gateways to the wrong site. Gateways of 0.8.0 also keep only 15 bits of it. |
| Each adds 2, so that they tie | **Wrong guess.** It failed 5 of 20,000 seeds: a promotion that died after its fence left the other site a step ahead. |
| **Chosen:** a blind promotion goes to the next multiple of 100, and all else adds 1 or 2 | A map then has a multiple only if that promotion took place. Gateways hold through a tie, even if one site is dead by then. |

## How long a promotion is blind

A blind `promote` at a site that already sells blindly must change nothing: each run would otherwise add 100, and outrank a later promotion of the peer. But the site then stayed at its multiple for good, and [lost to an earlier promotion](bugs/new-last-promotion-is-outranked.md).

| Option | Why not |
|---|---|
| The site adds 1 before its peer takes its generation | If the command dies in between, the site's next promotion goes to 200, and the peer's to 100. |
| It adds 1 afterwards | If the command dies in between, the bug is back. No order of two maps' changes closes both gaps. |
| Any two blind generations tie | The second takeover of a pair would always need an operator's choice, and gateways would wait. |
| **Chosen:** it adds 1 afterwards, and until then nothing outranks it | The gap then gives a tie. The step is conditional on a revision from before the peer was asked, so a promotion in between fails it. |

## Other wrong guesses

| We had thought | But |
|---|---|
| A fence has only to stop a site that sells. | It must also fail the step that is about to open one. So it always raises the generation. |
| A command may trust a recovered map. | Partitions go by the later of its turn and their own. Each command now brings the map up to them. |
| A gateway may remember that it was outranked. | It then held for good if the other site died, and its own was promoted. It now keeps what it last saw at each address, and judges afresh. |
| A revision names one state of a site. | A recovery took it back, and a frozen order then fitted again. It now jumps, like the map's other counters. |
| A source that sells again may forget its peer. | Then nothing could fence a site that it had replaced. |

## What is left

- With three sites, a new standby ends its source's blindness too. If that source was recovered from an old map, a third site that was promoted before it can then outrank it.
- The simulator has two sites. Three are tested only on real nodes.
