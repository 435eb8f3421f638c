# What wrong clocks can still do, and why

The manual listed some twenty ways to mistime a hold, and five groups of the simulator's seeds were not traced. One of those hid a bug. The rest break one assumption, which
[the guarantees](../docs/guarantees.md#limits) now state once. A model did this work.

## The seeds

All were traced on `2fa49833`. Each failed with "a minority of the clocks moved the lag".

| Seed | Lag (ms) | Cause | Verdict |
|---|---|---|---|
| 93287 | 763 | An added node followed a frozen clock, and then counted. | [A bug](#an-added-node-followed-a-frozen-clock), fixed |
| 88832 | 99 | Three of four had booted, and the fourth was frozen. | [The limit](#a-guess-that-a-frozen-clock-had-agreed-with), which the check did not recognize |
| 88363, and the storms of freezes | 71 to 85 | Steady clocks trailed right wall clocks that were 60 ms apart. | [The same readings as a small step](#small-rises-of-the-lag). No check found a hold late. |

### An added node followed a frozen clock

Two of three members had booted, and the third froze for 1,113 ms. A fourth node had been added, and had a right, running clock, but no copy, so it did not count.
While guesses are a majority, every node goes back to the latest running clock. It left its own out of that, as it does with its votes, and went back by 784 ms.
Then it got a copy. It and the frozen one were half of the cluster, and the earlier half wins.

Its own clock now counts for itself. That gives it no vote. `an_added_node_that_kept_running_follows_no_frozen_clock_beside_guesses` has the case, with a mutation.

### A guess that a frozen clock had agreed with

Node 1 booted, and heard a guess and node 2, which had lost 100 ms in freezes. That is near enough to agree, so node 1 saved its clock with a margin of 100 ms.
Node 3 was right, but rebooted before any guess had heard it. The three guesses then went back to node 2.

Had node 2 been right, with the other wall clocks 100 ms ahead and node 3's steady clock too, every reading would have been the same. So this is [the frozen survivor](clock-leads.md#what-cannot-be-fixed).
The check took any saved clock for a running one. It now allows the smallest margin among such guesses, and no more.
`an_agreed_guess_follows_a_frozen_survivor_no_further_than_its_margin` has the case.

### Small rises of the lag

In 88363 the wall clocks were 0, 30 and -30 ms off, which counts as right.

1. Node 1 froze. Most clocks were then at -30 or earlier, so node 0 went back to -30.
2. Node 1 thawed, and came to -42, which is as near as its answers showed. The leads were now 30, 72 and 0.
3. Node 2 leapt. Every lead was over 10 and most were over 70, which is a small step of all.

| | Run 1 | Run 2 |
|---|---|---|
| Steady clocks | 30 ms behind | Right |
| Wall clocks | Right, but for node 2's | All 30 ms later than in run 1, by a step |

The leads are the same, and in run 2 `TIME` is refused until the lag rises. So any rule raises the lag in run 1, or refuses for good in run 2.
No threshold parts them, since what a steady clock can trail by grows with the links' delay.

The rise moves no steady clock. They then follow the wall clocks less the lag, at the usual 100 ppm. With the check of the lag switched off, 88363 passes every check of holds.

We still tried to make it rarer. `7e534f6b` has the options. The runs are seeds 3,000,000,000 to 3,000,000,499 with `LOSS=1`, which puts all right clocks up to 60 ms apart.
The loss is how far cluster time trailed the earliest right clock after a storm.

| `X` | Rule | Runs that lost over 5 ms | Worst (ms) | The lag rose |
|---|---|---|---|---|
| 0 | As it is | 11 | 15 | 1 |
| 1 | A clock within 60 ms of most goes back no further than its own wall clock | 1 | 7 | 1 |
| 2 | A thawed node goes on to a wall clock that is up to 120 ms from the answers, not 60 | 16 | 22 | 0 |
| 4 | A clock that is over 60 ms behind takes no near one back | 9 | 27 | 1 |
| | A clock that is far ahead does not vote for a small step | 12 | 15 | 0 |

The first four rows are without the last rule, which that commit always applies. Its other values of `X` were not run to the end.

Option 1 looked like the fix, but a clock that has leapt by 50 ms reads like one that is right. It would stay ahead, and leaps in turn would end holds early. It also fails three older tests.
We guessed that the last rule would mend 88363. That then raised the same lag 1.8 s later, and the rule refuses `TIME` in more cases. None was kept.

The check now allows a lag of up to the right clocks' spread plus 40 ms, in all. What it stood for is checked directly: cluster time may lose at most 100 ms over all storms.
`keeper/tests/small_errors.rs` has the cases.

### The lead of 51 ms

A node goes back only until the answers no longer refute it. That leaves it ahead of a right clock by the question's delay and the rounding, which is up to 35 ms in the simulator, and that clock can be 30 ms fast.
So a lead of 51 ms gives the readings of a right node, and the old bound of 40 ms was wrong. It ends no hold, since that takes most answers.

### Earlier seeds

These had been [traced before](seeds-of-0.7.0.md), and we ran them again with the changes above.

| Seed | What happens | Now |
|---|---|---|
| 72234 | Guesses go back to a frozen survivor, and further by its answers' delay. | Passes: the check adds the slowest of those answers to the freeze. |
| 38034 | A guess freezes while answers are on their way, takes them for fresh, and is confirmed. To the others it is a survivor that froze. | Fails |
| 37925, 16905 | A guess with a wrong clock is confirmed while behind, and the other guesses follow it. | Fails |
| 5000005214 | Guesses go back by an answer's delay after a step, so a hold starts 3 ms before it was sent. | Fails |

Later searches found more. These seeds are of `71f4be37` or a commit just before it.

| Seed | What happens |
|---|---|
| 5000011525 | As 38034, and another guess follows it before it hears a third, which knew better. |
| 4544 | Of four, one is frozen, and a guess follows it by the others' answers from before a cut. The two are half. [Fixed](#old-answers-of-guesses). |
| 5000017720, 3000002978 | One wall clock is always 300 ms or more ahead, but its first lead is lower. A second goes wrong, which makes [clocks that move one after the other](clock-leads.md#what-cannot-be-fixed). |
| 3000002671 | After most clocks were wrong, [a small step is not followed](bugs/new-small-step-is-not-followed.md), and `TIME` stays refused. |
| 3000002205, 3000002681 | Small lags of 23 and 54 ms. Our first check allowed none under 61, but with an even number of members the lag takes the lower of the two middle leads. |

Where holds end late in these, half of the clocks or more are wrong or have just booted, which is the limit. The check could excuse them by the survivor's true error, but would then also excuse a bug that confirms a wrong clock. It has found several of those.

At `090d671d`, seeds 37925, 38034, 16905, 210252 and 301564 all pass, though we know of no fix. Changes redraw the runs, so a seed makes a poor expected failure.
`crates/node/src/time/keeper/tests/late_holds.rs` plays the kinds of 38034, 37925 and 210252 by hand, and holds end 230, 250 and 280 ms late. Seed 301564 is of a kind that [cannot be fixed](clock-leads.md#what-cannot-be-fixed).

### Why those three cannot end on time

In each, node A's clock counts as one that kept running, and B and C then boot. Each has a twin in which A is right, and the wall clocks of B and C stepped forward in their boot. Rule T3 demands that they go back to A there.

| Kind | The run, in which B and C are right | Its twin |
|---|---|---|
| 38034 | A's machine freezes for 230 ms while the answers that confirm it are under way. | No freeze, and a step of 230 ms |
| 37925 | A boots 250 ms behind. Its questions take no time, and the answers 300 ms. | A is right, questions take 250 ms and answers 50. A step of 250 ms. |
| 210252 | A has been frozen for 1,025 ms. Questions to it take no time, and its answers 280 ms. | No freeze, questions take 280 ms and answers none. A step of 1,305 ms. |

A frozen machine's clocks stop with it, and only a whole round trip can be measured. So every node reads and hears the same in the run and in its twin, for as long as the links stay as they are.
A rule that ends a hold any sooner in the run ends it that much early in the twin, and sells a seat twice. The tests now play both, and assert that the clock is the same, and is right in the twin.

A quick answer that comes later would show the last kind's 280 ms. But holds have started from the earlier time by then, and going forward would end those early.
A refusal would be the one other way out. It frees the seat no sooner, and would stop all holds in the twin, where the cluster is right today. That was not built.

For that reason a second reader counts them as bugs again. The nodes do see that the clocks disagree, and a request for a hold that ends between the two readings could wait, or be refused. That is right in both runs, and the guarantees allow it.

### A late clock that becomes an early hold

In seed 1001701, on `121f299e`, two limits follow each other, and a hold ends 109 ms early.

1. One clock of three freezes, and is 174 ms behind. The other two boot beside it, and go back to it.
2. A hold starts by that time. The map has the new lead of only one of the two.
3. All three lose power, 280 ms after the second went back. They boot by their wall clocks, and so gain the 174 ms again.

To the nodes that is [a step just before the power fails](clock-leads.md#what-cannot-be-fixed). The check excuses that only after a real step, so the seed still fails. We read this from the trace, and tried no change.

### Old answers of guesses

In 4544 nodes 1 and 2 answered node 0 as guesses, and a cut held those answers up for 1.3 s. Meanwhile both were confirmed. When the cut healed, node 0 counted three guesses of four, and went back 768 ms to the frozen node 3.
We first thought that it had kept the answers for too long. They had only just arrived, so their age shows in their round alone.

| Option | Verdict |
|---|---|
| Forget a guess's answer sooner | These were new by their arrival. Not built. |
| Let the guess go forward again to confirmed clocks | It would swap late ends for early ones, beside one clock that has leapt. Not built. |
| Count only answers from the survivor's round on | Guesses that are further away than the survivor would never decide. Not built. |
| **Old answers open a dispute, and later ones decide it** | Kept. Every other correction already went by that rule. |

Meanwhile the guess ends no hold that the survivor has not reached, as before, and is not confirmed. It costs one more round, and only if the survivor has answered a later one than the guesses.
If a guess dies within that round, the node no longer goes back. That is as if it had died before it answered: two halves of three disagree, and refuse.

It is not free. In seed 210252 that round was with a node whose messages took 280 ms. That node then had only the frozen survivor's slow answer to go by, and went back 275 ms too far, on top of a freeze of 1,025.
Without the rule, the first guess had gone back sooner, and told it better. So the rule mends one known seed and breaks another. We kept it, since in 210252 guesses really were a majority, as in 72234, while 4544 needed to lose nothing.

4544's trace is the same up to the heal, and then passes. `guesses_that_have_been_confirmed_since_take_no_other_back_to_a_frozen_clock` has the case.

## The proofs

In each, two runs give every node the same readings and messages, and a hold must be over in only one. Each has a test that expects the message `known limit:`.

| Most clocks | Holds end | Proof |
|---|---|---|
| Are set forward or slewed while all machines are off, or just before | Early | [It looks like an outage.](clock-leads.md#what-cannot-be-fixed) |
| Boot, beside a survivor that was frozen | Late | [It looks like a step.](clock-leads.md#what-cannot-be-fixed) |
| Boot, beside one that set its clock over slow links | Late | [The delay's direction is unknown.](bugs/new-reboots-follow-a-slow-survivor.md#what-is-left) |
| Boot through a small step, far from the survivor | Early | [The same.](bugs/new-far-survivor.md#what-is-left) |
| Boot, beside one that is up to 100 ms behind and hears too few | Late | [The others could be ahead.](bugs/new-slow-answers-confirm-a-guess.md#answers-that-come-in-turn) |
| Boot with absurd dates | Late | [No clock saw the outage.](early-holds.md#a-boot-with-absurd-clocks) |
| Freeze in turn, with errors under a link's delay | Either | [Freezes pass for steps.](freezes-add-up.md#why-no-rule-ends-it) |
| Are slewed for long, or have slow oscillators | Either | [One passes for the other.](clock-leads.md#what-cannot-be-fixed) |
| Are slow when an absolute expiry is set | Late | [Setting them right looks like a wrong step.](bugs/new-huge-step-mended-by-reboots.md#absolute-expiries-that-are-set-meanwhile) |

Two more break the same assumption, but have weaker proofs. Both end holds late.

- After a step back, [one scale cannot serve both kinds of expiry](early-holds.md#a-step-back). A mark on each deadline could.
- Guesses [follow a frozen survivor while a right one is silent](bugs/new-guesses-follow-the-first-survivor.md#why-every-rule-loses-something). A step that the map holds as undecided might end that.

Ignoring the wall clocks would end no hold early. But every expiry would then be late after every power cut, which swaps a rare wrong answer for a common one.

The entries under [Wrong clocks](../docs/known-issues.md#wrong-clocks) stay as bugs. They are refusals and delays, and each has an expected-failure test.

## The wait for NTP

The unit waited until `timedatectl` called the clock synchronized. That is so from the daemon's first answer on, while timesyncd still slews away up to 0.4 s, and chrony, as usually set up, 1 s.

| Option | Verdict |
|---|---|
| **Read what is left from the kernel** | Chosen. timesyncd and ntpd leave it in `offset`, and chrony reports it in `esterror`. One call serves all three. |
| `chronyc waitsync`, or parsing `timedatectl timesync-status` | Needs a branch for each daemon, and the second shows the last sample, not what is left. Not built. |
| Wait for a small `maxerror` | timesyncd sets it to 0 at once. With chrony it includes the server's distance, and may never be small. Not built. |
| Tell operators to step at boot | An option is no fix. |

chrony renews `esterror` only with a new sample, so the wait can last one poll longer than the slew. The fields were read in the sources of chrony and timesyncd.
The tests run the unit's line against a mock of `adjtimex`. It has run beside no real daemon, and not under systemd.
