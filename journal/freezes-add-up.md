# On slow links, freezes took cluster time down for good

Partly fixed, and [no rule can fix it wholly](#why-no-rule-ends-it). A model did this work.

## The problem

Three seeds of the data simulator failed. Each has links of up to 30 ms, a minority of wall clocks that is always 263 to 372 ms off, and three storms of freezes.

| Seed | Failure | Freezes | Of 35 ms or less | Steady clocks that no fault had struck |
|---|---|---|---|---|
| 14,931 | A change's time was 125 ms before it was sent. The bound is 100. | 39 | 18 | Nodes 5 and 6 had gone back by 36 and 33 ms after the first storm |
| 41,332 | The lag rose to 77 ms | 36 | 5 | Nodes 4 and 9 went back by 42 and 32 ms |
| 1,379 | As the first, with 109 ms | Not traced | | |

In 14,931 the write was sent at 13,029 ms. Node 4 asked for the time 6 ms later, and its steady clock was 74 ms behind, so the request counted from 68 ms
before it was sent. Its stamp was node 0's answer, 57 ms before that, where 60 are allowed. Together that is 125. The bound leaves only 40 ms for the first part.

In 41,332 the recorded leads of all ten members had grown, by 34 to 115 ms. That looks like a step of most wall clocks.

## The cause

1. A thawed node moves to what its peers' answers say, which is one delay old.
2. It [goes on to its wall clock](bugs/new-freezes-lose-time.md) only if that is within a round trip. Once its peers are behind that clock too, it is not.
3. When most steady clocks are behind, those that were right go back to them.
4. The next thawed node starts from there. Only the correction for drift gives time back, at 100 ppm.

Two guesses were wrong. The first was that these are [freezes too short to notice](clock-leads.md#what-cannot-be-fixed). In 41,332 those sum to 49 ms over four machines,
and at most 16 on one. But nodes 6 and 8 came out of freezes of 8 s, which they noticed, 58 and 60 ms behind. So nothing shows that no node can know, and the checks stay.
The second was that it takes clocks that are far apart.

## The first options

`c0b6b845` has them, and a simulator with only freezes and steps of a minority, five or seven members, and three storms. Its variables are `X` for the option,
`RC` for the clocks, and `ND=30` for the links. These are the failures among seeds 10,000 to 10,199. An empty cell was not run.

| `X` | Option | Equal clocks (`eq`) | Within 60 ms (`w`) | A minority at `-300` | At `300` |
|---|---|---|---|---|---|
| 0 | As it is | 0 | 9 | 5 | 3 |
| 1 | A thawed node goes on to a wall clock within two round trips | | 0 | 0 | 0 |
| 2 | A clock does not go back by 60 ms or less if most wall clocks have reached it | | 2 | | |
| 4 | A thawed node goes on to its wall clock less its first lead | | 9 | | |
| 6 | The last two together | | 1 | | |

Option 1 looked like the fix. That was a third wrong guess: three storms were too few to tell.

## With eight storms

`5cbd1fc2` has these, with `ST=8` for the storms and 3 to 7 members. The middle columns count failures among seeds 10,000 to 10,059.
For the last, `STEP=10` moves all wall clocks forward by 10 ms after each storm. It shows the most that cluster time gained, by which a hold would end early. Up to about 9 ms of that is the correction for drift.

| `X` | A thawed node goes on to | `eq` | `w` | `-300` | Gain (ms) |
|---|---|---|---|---|---|
| 0 | Its wall clock, if within a round trip | 3 | 15 | 15 | 10 |
| 1 | The same, within two | 0 | 6 | 6 | 24 |
| 2 | The same, within a round trip and 60 ms, as far as the answers allow | 0 | 0 | 2 | |
| 6 | As 2, less its first lead | 0 | 3 | 0 | |
| 14 | As 6, less what its own wall clock had gained | 0 | 4 | 1 | |
| 22 | As 6, less what its own and most others had gained | 0 | 3 | 0 | |
| 162 | As 2, or else as 6 | 0 | 0 | 0 | 40 |
| 226 | As 162, less what its own and most others had gained | 0 | 0 | 0 | 24 |
| **418** | As 226, but only most clocks can take such a gain back | 0 | 0 | 0 | 15 |
| 674 | As 418, less what most gained during the freeze | 0 | 3 | 1 | 12 |
| 1186 | As 162, less what most have gained | 0 | 2 | 0 | 9 |

The rows from 162 on also have the new rule for a change's time, whose own effect on these runs was not measured.

A first lead alone (6) is wrong for a clock that was off at the founding, and then set right. The last two rows lose time again. We think that a steady clock which
went back to the others is to blame, since it shows the same gain as one whose wall clock has stepped. That was not traced.

## The fix

**A thawed node returns to its own place** (418, in `keeper/catch_up.rs`). That is its wall clock, less the lead that it always had, less the steps that the lag lacks.
No delay enters into that, so no loss is handed on to the next node.

Why this ends no hold early:

1. An end needs most members past the deadline by both clocks. So no move of a steady clock ends a hold before most wall clocks, less the lag, show its deadline.
2. While no wall clock has stepped, a node's place is fixed: it is its wall clock, or where its steady clock first stood. Returning there any number of times adds nothing up.
3. A step of most wall clocks before the freeze is subtracted. The old rule took that up, if it was within a round trip.
4. If the node's own wall clock is wrong, the node still stops where most answers would refute it, one delay ahead. That is one wrong clock, and nobody follows it.

**A change's time also keeps to the wall clocks.** It may be at most 70 ms before most of them, which leaves 30 ms for a right clock's error. It need never be after the request's start,
so this only narrows the 60 ms that it had, and one fast wall clock cannot hold up a write for longer. On slow links it can cost another round of questions.
So steady clocks that trail, for whatever reason, no longer add their loss to those 60 ms.
At first that made writes wait out a gap between steady clocks after any large step, and seeds 10,458 and 11,142 had them refused. A lead of over 130 ms comes from no freeze, so that gap is then allowed.

## What is left

- [Freezes that are too short to notice](clock-leads.md#what-cannot-be-fixed) still lose time. A node gets that back in its next long freeze, unless most have lost as much.
  In the runs of 418, cluster time was at worst 7, 43 and 46 ms behind. Of the 43, 30 are the right clocks' own error.
- A step of most wall clocks *during* a node's freeze is taken up by that node, by at most one delay. So it was before. The last two rows show what it costs to prevent that.

## The seeds that still fail

The simulator's seeds from 3,000,000,000 are these storms. Each change gives them other runs, and about 3 of 1,200 fail: first those that end in 068, 418 and 503, and later 046, 401 and 477.
We traced the later three. In each, the right clocks were the full 60 ms apart, and cluster time had fallen 16 to 22 ms behind the earliest of them. So every wall clock
led by over 10 ms, and most by over 70. That is just what a small step of all clocks looks like, and the lag rose by 75 to 85 ms. No hold had yet been found 100 ms late.

We had guessed that this was the short freezes. The traces point to three ways in which one that *is* noticed loses time:

| `X` | What happened | The option that ends it |
|---|---|---|
| 1 | The wall clock was set right before the first answer came. The node took what it had gained for a step of most clocks. | Believe a gain only once a later round is answered |
| 2 | The node's wall clock was the latest, and further from the answers than a round trip and 60 ms | Allow 120 ms |
| 4 | The node went to its wall clock while that was still a little slow, and so not again once it was right | Go on following it |

`cd391546` has these options. Of seeds 3,000,000,200 to 3,000,001,199, about 300 have right clocks within 60 ms. The loss is how far cluster time trailed the earliest right clock after a storm.

| Option | Runs that lost over 5 ms | Over 10 ms | Worst (ms) | The lag rose | Other failures |
|---|---|---|---|---|---|
| As it is | 16 | 8 | 27 | 2 | 0 |
| As it is, with no freeze under 100 ms (`LONG=1`) | 16 | 8 | 22 | 0 | 0 |
| 1 | 15 | 9 | 20 | 0 | 1 |
| 2 | 16 | 4 | 21 | 1 | 0 |
| 4 | 8 | 3 | 15 | 0 | 2 |

In the other failures, `status` still named a clock as 0.1 s off after a storm. We did not find out whether the option was to blame.
Option 1 lost nothing in a first trial of 49 runs, which was luck. Only option 4 clearly helps, and it makes a thawed node follow a later step forward, which ends holds early:
`a_small_step_forward_is_not_followed_even_after_a_freeze` fails. None was kept.

## Why no rule ends it

Let every message take at least *d*. Each machine in turn freezes, thaws, and has its wall clock set.

| | Run 1 | Run 2 |
|---|---|---|
| Each freeze lasts | *f* + *d* | *f*, which may be 0 |
| Its wall clock is then set forward by | *f* + *d*, and is right | *f* + *d*, and is *d* fast |
| Messages from a machine that has had its turn to one that has not | Take *d* less than in run 2 | |
| Messages the other way | Take *d* more | |

Every node reads the same clocks and gets the same messages at the same readings. Once all have had their turn the delays are equal again, so this can be repeated.
After *n* rounds, *n* times *d* more has passed in run 1. A rule that ends a hold on time there ends it that much early in run 2, where the clocks have only stepped forward.
So a rule can only choose which run to be wrong in, and a late end sells nothing twice. Refusing would take the same knowledge, or would follow every small correction by NTP.

## Tests

`keeper/tests/freezes.rs` has five, four of them with a mutation. The simulator [now allows such a small lag](clock-limits.md#small-rises-of-the-lag).
