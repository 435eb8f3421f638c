# Asking the members before every request

[The manual](../docs/guarantees.md#time) describes the result. It replaces "confirming afterwards" in [the second design](cluster-time.md), and keeps
that design's steady clocks and their steering. Models did all of this work.

## The problem

Testers found eight ways ([K3](bugs/k03-absolute-hold-after-step-back.md), [K4](bugs/k04-inherited-short-hold.md), [K5](bugs/k05-time-with-slow-clock.md),
[K6](bugs/k06-slow-clock-bare-majority.md), [K7](bugs/k07-fast-clock-bare-majority.md), [K8](bugs/k08-leap-lengthens-holds.md), [K9](bugs/k09-pttl-after-freeze.md),
[K13](bugs/k13-script-time-on-slow-links.md)) in which a hold ended early or late, or a time was wrong. A review found two causes. Only one side of each
decision needed a majority: "over" did and "alive" did not. And decisions used answers from before the request, carried forward by the node's own
clock. The checkers had an allowance for each, so they saw none.

Two more had the same root. Nobody vouched for a change's time, which a restore goes by. And two nodes of five that had been given up went on
acknowledging writes, since only a partition's copies were ever asked anything.

## The design

Every request but a stale read waits until most members have answered a question that was asked after it came. Each majority has a right
clock, and that was read between the request and its reply. From those answers alone come three times:

| | |
|---|---|
| upper | The least time that most steady clocks were at or before. |
| reached | The greatest that most had reached. |
| passed | The same by both clocks. |

A key is over before `passed`, alive from `upper` on, and in doubt between. A hold starts at `upper`, once `reached` is within 60 ms of it.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who asks first? | Every request. | Only those that meet an expiry: that is known only after evaluating, so nearly every on-sale request would be evaluated twice, and there would be no fence and no stamp. |
| Where does a request wait? | In its connection's flow, which is kept by round. | Whole batches before the shards, as in the prototype `493db5b`: a stale read would wait behind others' writes. Setting each aside, as for a closed gate: a flow and two hash lookups for every request. |
| How is "asked after" known? | A shared counter of rounds. The link thread raises it, and only then reads its own clock and asks. | The monotonic clock, as before: it has whole milliseconds, so a quiet node would wait for the next. |
| Which answers count? | Each member's latest, if it is to the request's round or a later one. | Those to the latest round that most have answered: under load a near, wrong clock would always be in that, and the far, right one never. |
| Answers given far apart | A round keeps its least upper bound, and the lower ones catch up with it. | Only the latest bounds: with a bare majority and links of 1 and 75 ms, they stay 75 ms apart for ever. Keeping the bound in the request: it is set only at the first evaluation, so a pipeline would pay a round for each batch. |
| The node's own answer | Its clock when it asked for the upper bound, and now for the lower ones. | One reading: over a slow link it is a one-way trip from its peer's. |
| A write that needs no time, while clocks disagree | It is served, and its change is marked by a time of all ones. | Refusing it: one leap beside one dead node would stop everything. A change without a header, as in version 0: its first effect cannot say that the key had expired. |
| When is a change left unvouched? | Only if the offsets of the members that were lately heard prove that the clocks disagree. Otherwise it waits. | Whenever the bounds are apart: a stalled peer would then cost a backup its moments, with every clock right. |
| Refusing at once | The gates close when half of the members are gone, as they do for copies. | A flag for the whole node, as for a slow disk. It was built first. An open gate treats stale reads like others, so a cut-off node refused those too. |
| A step forward that the map lacks | Absolute times are in doubt if most wall clocks are over 60 ms ahead, or unless most are under 500 ms. | 60 ms for both: a skew that `status` calls healthy would stop absolute holds when a node died. |

Offsets now decide nothing. They steer the steady clock, and say whether waiting can help.

## What it deleted

The claims and their refutation, conditional prepares in the replication crate, redoing after an abort, the choice between asking before and after,
the "likely" time, the special first 4 s, and the 30 ms by which a hold could end early so that no request need wait.

## What it costs

A round trip to the nearest majority, and two more hops between threads, for every request. This is `e14eb82` in turns with `9a762b6`, with 8 nodes on one quiet
machine of 32 cores: `scripts/costs --rate 700000 --duration 12`, three runs each after one to warm up, every answer checked.

| | | p50 (ms) | p99 (ms) | CPU for a write (µs) |
|---|---|---|---|---|
| `--dir /dev/shm` | Before | 2.0, 1.8, 1.8 | 5.7, 4.2, 4.2 | 27.8, 27.7, 27.8 |
| | After | 2.7, 2.7, 2.7 | 6.1, 5.8, 6.0 | 28.6, 28.7, 28.7 |
| On disk, with `--faults` | Before | 4.3, 4.1, 4.0 | 10.6, 9.1, 10.0 | |
| | After | 5.2, 5.0, 5.2 | 13.0, 11.3, 11.7 | |

On separate servers [the prototype](cluster-time.md#asking-before-or-confirming-afterwards) cost about 3.5 ms of p50. Availability pays too:

- Without most members a node serves only stale reads. Before, keys with no expiry were served wherever most of their copies ran. So four nodes with
  two dead serve nothing until those are given up or return.
- A bare majority with one wrong clock refuses what depends on the difference.

## The checkers

| Was allowed | Now |
|---|---|
| The simulator let a hold be late by the sum of all clock errors. | 100 ms by true time, unless most clocks are wrong or have stepped. |
| It judged only holds that were answered `OK`. | Every hold that commits. |
| An absolute hold could go by the old wall clocks for 4 s. | Only until the last of them has stepped. |
| Any restart after a step counted as a wrong clock, and mending could take twice the errors. | Only one before the map has the step, and 3 s. |
| A healed cluster could refuse every hold. | It must grant one. |
| It did not look at changes' times, or at who had been heard. | It does. |
| `chaos` let a hold last for ever if it began between a leap or a freeze and the healing. | Never. |

Two of the simulator's demands were outdated by the design. Four members with two dead no longer have to take a write, and must refuse at once
instead. And the limits under which a healed cluster gets a fast network, so that a write can succeed at all, now count the extra round trip.

A first search of 60,000 seeds failed five, all by faults of the checks. Two judged a request by the clocks as they were when it was sent, though
members were lost, and the wrong clocks became most, before its reply. In three, a command that the storm had delayed arrived during the calm.
With those mended, seeds 0 to 149,999 passed on `768f668`. The search was stopped there, short of the 200,000 that were wanted.

Each rule was then broken on purpose (`scripts/mutations T2 T3`), and the simulator or a named test noticed. It missed one in 2,500 seeds: a new active that
expires keys by answers from before its tenure. `a_new_active_deletes_no_hold` shows that fault on the last release.

When the rules were broken again after [`time_bound`](bugs/new-restarted-clock-hides-step.md) was added, 19 of 21 were noticed within 2,500 seeds or by their tests. The simulator missed a steady clock that follows
the wall clocks forward, which it had found at seed 514 before, and an end that ignores a wall clock that is back.

Both were traced later. The second needs an absolute hold within 200 ms of a step back, and clients seldom sent one, so the simulator now aims some at every step. The first did not break its rule:
the mutated node moved forward, and in the same call went back to most members' steady clocks. It now follows the wall clocks after that correction. These are from seeds 0 to 2,499 on `2b7e484`:

| Mutation of T3 | First seed that fails | If none or a late one, why |
|---|---|---|
| Cluster time follows most wall clocks forward | 86 | |
| An end ignores a wall clock that is back | 208 | |
| An absolute expiry goes by a lag that is out of date | 112 | |
| One clock that has not stepped hides a small step | 255 | |
| A node that catches up goes by most wall clocks, as the first was | 2,261 | No node stays ahead of most steady clocks, so they only creep forward, by a link's delay in each round. |
| Any small step forward is followed | None | It follows only steps of under a round trip. That is about 60 ms at most there, within what a hold may be off. |
| An added node counts before it has a copy | None | [The lag alone is enough](bugs/k02-growth-after-a-step.md), and the simulator adds one node at a time. Its checks also take who counts from the map. |

The last three keep their unit tests.
