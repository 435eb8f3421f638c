# Tests that do not flake

## The problem

CI often failed on tests that had passed before, and took 961 s for 0.7.0.
Hundreds of clusters shared one disk, whose syncs stalled for 0.8 to 1.6 s, and a node's timeouts are 0.3 to 1.75 s. So each stall was a fault that no test had asked for.
[The earlier answer](quick-ci.md) was to run fewer tests at once, and one stage after another. That made CI slow, and it still flaked.

All the figures here come from 8 cores of a machine with 32, at a load of 40 to 100. So wall times are upper bounds.

## Files in memory

| Option | Verdict |
|---|---|
| Set `TMPDIR` in CI | Plain `cargo test` would still flake, and the tests of disks would lose theirs. |
| Make syncs do nothing, with the shim | Not built. The log writes with direct I/O, which stalls too, and most tests should run without the shim. |
| Mount a tmpfs for each test | Not built. It cleans itself, but needs a mount namespace, which a thread of `cargo test` cannot have without privileges. |
| One function that makes the folder (`258cd9b3`) | Chosen: `testing/folders` |

It takes `/dev/shm` only while that has 4 GiB free, would stay under half of the memory, and may hold programs. Otherwise it uses the disk, as before.
Each process locks a folder of its own, and the next process deletes those that nobody has locked. So a killed test leaves its files only until the next test starts.
Ten tests at once took 3.5 GB at most, of which one took 3.2.

These stay on a disk, since it is their subject: `storage`, the noisy clients of `isolation`, the tests of keys on disk and of what waits in memory for a disk, CI's two runs of `chaos`, and the demo.
The cost is that a sync in memory takes microseconds, so the other tests less often catch a node between a write and its sync. The simulators and the shim cover that on purpose.

## Set-up requests

`resend` in `testing/rig` (`69b2bf67`) replaces four loops. It resends after "not applied", and after `AMBIGUOUS` only if a second time does no harm.
We did not make `Rig::say` resend, which would have been one line. Tests such as those of panics use it to show that a request is *not* refused.

## The two named flakes

**`slow_scripts_on_many_partitions`** failed when one script met the limit of 50 ms of CPU time. We logged each script's time, and the largest step between two readings of its clock.

| Of 19,666 scripts | Median | p99 | Worst |
|---|---|---|---|
| CPU time | 21 ms | 28 ms | 39 ms |
| Largest step, where a tick is 2 ms | | | 16 ms |

So a busy core and one jump of the clock are enough together. We did not see the two meet in 62 runs, and so infer the cause from its parts.
Our first guess was that the host's stalls alone did it, but a loop that only spun saw no step over 6 ms in 278 s. We did not find what the larger steps in a node are.
The test is about the node's rate, so its crowd now logs in as a user with `script-time=1000` (`0408ef71`). The script, the crowd and the bounds are the same.

The same test took 67 s, and now takes 7. It waited for a bystander's backlog to end while that sent 1,000 requests a second, and the wait gave up silently after a minute.

**`expiry_keeps_up_with_holds_of_many_seats`** allows 120,000 keys. It usually has 66,000 to 73,000. Expiries wait for syncs, and the writer then catches up in a burst.
We slowed the syncs of one of its rounds with the shim:

| Each sync took | Most keys, in four tries |
|---|---|
| 400 ms | 70,000 to 89,000 |
| 800 ms | 80,000 to 142,000 |

So a stall that CI's disk had is enough. The test's files are now in memory, and its bound is the same.

## The order of CI

A cold build's CPU time is 2,310 s for the tests, 1,560 s for the release, and 500 s for clippy with the fuzzers. That is over two minutes of 32 cores, but the tests need only the first.
Its largest part is `braidstream-control`, with 147 s for the library and 210 s for its tests. We left its optimisation on, since its simulator takes 214 s with it. Rust already links with lld.

| Change (`13a41c06`) | Gain on 32 cores, estimated from the tests' summed times |
|---|---|
| The tests start once they are built. The release and the linters take idle cores meanwhile. | About a minute |
| One untimed test for each core, where there was one for two | About two minutes |
| The tests of real disks run six at a time among those, and not in a stage after them. One takes 90 s, and had the machine to itself. | About three minutes |
| Two timed tests share each set of eight cores. They use 1.2 cores each on average. | About a minute and a half |
| The bystander's wait, above | A minute, whenever it ran out |

Four cores for each timed test would gain as much as sharing, but nodes would then choose one loop in place of threads, and the tests would check something else.
The nine tests that ask to run alone still do.

## Every failure that we saw

No test was retried. The loops above are not counted.

| Commit | What ran | Tests | Failed |
|---|---|---|---|
| `258cd9b3`, `69b2bf67` | Everything but doc tests, up to 10 at once, each in a process | 2,259 | 1 |
| `2e760af7` | The untimed tests without the simulators and `storage`, 10 at once | 2,051 | 0 |
| `97af15c6` | The timed tests, two at once on eight cores | 112 | 0 |
| `0408ef71` | CI's own command, for `storage`, keys on disk and some others | 147 | 0 |
| `b09f9bab` | Every test program whole, on two cores, as `cargo test` runs it. That took 75 minutes in all. | 71 programs | 3 |
| `82feffdf` | The data simulator's seeds, and the tests of the port, the node and the tools | 649 | 0 |

| Test | Cause | Change |
|---|---|---|
| `overload::short::deep_pipelines` | Its rate fell to 29% of its best, where it needs 33%. It asks to run alone, but a simulator's seeds and other tests had its cores. It ran only once more, on two cores, and passed. | None |
| `the_only_copy_outlasts_starts_that_find_gaps_in_it`, 5 of 9 runs | The bad sectors fall on the partition that comes first in the file. An empty one has no run, so `status` asked for `force-election` and not `mend`. | Every partition gets a key (`e3f1213f`). 0 of 18 since. |
| The data simulator's seed 485 | A fault of the product: a write that was given up could pass the refused reads before it. | Fixed by `a5d59c78` |
| The load's `a_lost_write_is_caught`, 7 of 24 runs | The report kept the first ten wrong answers, and all were of another kind. | It keeps two of each kind. 0 of 48 since. |

None of them came from a stalled sync.
