# The long tests before 0.8.0

A model ran these on `121f299e` or a few commits after it, before the last changes to the workers, the reads from disk and the weights. [The full-size tests](full-size-tests.md) have their own page.
Each result is a first run's.

## The simulators

The aim was 100,000 new seeds of each. They had the idle time of a machine at a load of 100 to 250, so **only about a seventh ran**. The builds were optimised, with assertions and overflow checks.

| Simulator | Seeds | Failed |
|---|---|---|
| Data | 1,000,000 to 1,007,999 | 2 |
| Data, with the fix below | 1,008,000 to 1,012,999 | 0 |
| Control | 1,000,000 to 1,014,999 | 0 |

| Seed | Failure | Outcome |
|---|---|---|
| 1001701 | A hold ended 109 ms early, where 100 are allowed. | [Two limits of clocks in a row](clock-limits.md#a-late-clock-that-becomes-an-early-hold). It still fails. |
| 1004515 | A replica's size was 39 bytes off. Its keys were right. | [Fixed](sizes.md#wrong-guesses) |

The control simulator used to fail about one seed in 7,000, so this search is too short to show that it no longer does.

## Recovery

`chaos trials --count 10 --seed 15958135418278158706` passed on 15 cores, with files in memory. That is half of the usual trials, with 40.8 million requests.

| Trial | Longest gap, ms | Limit |
|---|---|---|
| 10 kills | 240 | 1,000 |
| 10 silent failures | 1,030 | 2,000 |
| A rolling restart | 289 | 1,000 |
| No Raft leader | 117 | 1,000 |

## 48 nodes on one machine

The aim is that they go through the sale's faults, and that a write costs them at most twice what it costs 8 nodes.
Each row is one run of `scripts/sale --shape minute --cores 12 --rate 200000 --memory-limit '1 GiB'`, with 300 moves, a drain, a kill and a return. No answer was wrong.

| Nodes | CPU a write, µs | Cores busy | p99, ms | Lost seconds | Longest gap, s |
|---|---|---|---|---|---|
| 8 | 51.6 | 10.3 | 16 | 0.001 | 0.1 |
| 48 | 60.7 | 12.0 | 4,522 | 15.1 | 15.9 |

**The 48 missed the aim.** With a quarter of a core each they were behind before the first fault, refused 805,000 requests, and were not healthy 20 s after the return.
Their CPU is 1.2 times that of the 8, but that flatters them: nodes that are behind work in larger batches. A turn of their links carried 13 writes, against 2. We did not try more cores or a lower rate.

## Mutations

100 mutations were new since 0.7.0, and not among [the 190 that had run](checks-of-0.8.0.md#mutations). We took those of durability, order and exactly-once first. A simulator had at most 600 seeds for each.
We did not run the named tests without their mutation. CI does.

**79 ran.**

| File in `testing/mutations` | New | Ran | Rules of those that did not |
|---|---|---|---|
| `caching.toml` | 9 | 0 | C1, C2, C3 |
| `cluster.toml` | 12 | 12 |  |
| `expiry.toml` | 14 | 14 |  |
| `gateway.toml` | 22 | 17 | G4, G5, G7 |
| `node.toml` | 8 | 8 |  |
| `old_disks.toml` | 2 | 2 |  |
| `reads.toml` | 2 | 2 |  |
| `replication.toml` | 9 | 9 |  |
| `sizes.toml` | 2 | 2 |  |
| `standby.toml` | 14 | 7 | B2, B3, B4, B5, B6 |
| `storage.toml` | 6 | 6 |  |

One is marked as redundant, and survived. The others were noticed, but these only once they named a test in place of the simulator:

| Mutation | Test |
|---|---|
| W9, a write whose job was given up passes a refused read | A new one: `a_write_that_was_given_up_is_still_reported_with_its_change` |
| D1, a copy that only keeps up with the writes is never waited for | Its own, which its entry had left out |
| S10, a long replay keeps to a part of the catch-up window | The same |

The two older ones that go unnoticed still have no test that notices them:

| Mutation | Why, by our reading |
|---|---|
| F5, a change leaves a sole voter | A voter that is being removed makes up the number while it has copies, so its test never reaches the rule. That takes a replacement that has its copies, but lacks the Raft log. |
| S7, a far link has the snapshot window of a near one | A far link's windows are also stretched up to fourfold, which is enough for its test's refill. It costs only time. |

## On the release's code

These ran once each, on `a4bcbc87`. [The promise check and the upgrades](promise-check.md#the-repeat) did too.

| Check | Result |
|---|---|
| `chaos --faults 200 --rate 80000 --seed 36864`, on 20 cores, with files in memory | Passed, with 89.1 million requests |
| `cargo install --locked --git`, outside the checkout, and then `demo` | Passed |
