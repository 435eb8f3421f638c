# Making the simulator able to judge new designs

[simulator.md](simulator.md) says how a run is judged. This entry is about what a run is put through.

## The problem

Two designs were tried on the simulator of 0.5.0: reads that the answers about the time confirm, and five copies.
Both passed. But so did a version of each that was broken on purpose:

- A read was confirmed by the round *before* it came. That passed 12,000 seeds.
- An election of five copies trusted a disk that might be old. That passed 1,500 seeds.

The checks were not at fault, since either bug is plain once it happens. The faults never made it happen.
The simulator also had unlimited bandwidth, disks and memory, so it could show none of the known issues about load.

## Faults in several steps

The stale read needs all of this, in order: an active stops hearing its replicas and the map, it still hears most members,
its successor commits a write, and a read of that key reaches it before it asks even one routine question.
The lost commit needs a write on exactly three copies of five, the death of those three before a fourth has it, and the
early return of one with a disk from before the write.

| Option | Result |
|---|---|
| More random faults, on larger clusters and five copies | Built, as the rest of this entry. With both bugs switched on and only the aimed faults off, all 2,500 seeds passed. |
| A scripted test for each bug | Not built. It would find the one bug that its author thought of, in one shape. |
| Faults that take their next step when the cluster has reacted (`aimed.rs`) | Chosen. They are drawn like any other, so they also meet moves, clock faults and tiny windows. |

The variants ran on seeds 0 to 2,499, in a scratch tree. The early reads were a patch of 40 lines, which is not in the product.

| Variant | Seeds that fail | The first |
|---|---|---|
| Five copies, with the sound count | 0 | |
| Five copies that trust old disks | 20 | 219 |
| Three copies that trust old disks | not counted | 21 |
| Reads confirmed by their own round about the time | 0 | |
| Reads confirmed by the round before | 5 | 515 |
| Today's reads, confirmed by the round of pings before | not counted | 20 |

All the broken ones but the early reads are now in `testing/mutations/`. Whoever builds early reads should add that one,
and run more than 2,500 seeds on the sound version: five failures in 2,500 is a thin margin, and `PTTL` and `TIME`, which must not be confirmed early, are not among the simulator's commands.
Any change to the draws renumbers the seeds, so three counters guard the situations themselves, and a search fails if one stays at 0.
In these seeds 1,042 reads were evaluated on an old state. A majority had answered an election without the last commit 1,160 times with three copies, and 148 times with five.

The stranded active is paused in 60% of the cases. A running one soon asks a routine question that its replicas leave
unanswered, and from then on even the round before confirms nothing.

## Five copies

An election needed a proven majority, or else all the copies. With five, one dead node would then block most partitions after a power loss.
It now uses one count, which equals the old rule for up to three copies:

```text
silent + min(unproven answers, max(known to be lost, 1)) < majority
```

The number of copies could have been a field of the map. That is a change of format, and no command sets it yet.
So placement takes the longest list in the map, and at least three. The price is that a cluster of five copies would forget its
number if forced elections shortened *every* list. The option for users should store it.
The first layout is still the ring of three, which the ordinary planner then fills up to five. It has not been tuned for peers or racks.
`status`, the rack advice and the detectors of slow nodes still assume three.

## Bandwidth and disks

Each node has one queue for its uplink, one for its downlink and one for its disk. A frame joins both network queues when it is sent, and
the longer wait counts. Joining the downlink only on arrival would be closer to a switch, but needs an event for each frame.
Reserving that later place at once would let one narrow sender block a receiver for all the others.

Two mistakes of ours showed in the first 25,000 seeds. Neither was the product's.

- Six seeds took no write after healing (9,560 was the first). Frames that had queued in the storm were still arriving half a second later, and these shapes refuse a
  request after 37 to 75 ms. A cluster is now at rest only once the queues are empty, as was already so for a slow sync.
- In seed 18,516 the deletions that make room never committed, since the shape's round trips were longer than its reply limit. They now get the
  short delays that the last write of such a shape has always had.

All seven pass with the same faults and load.

## Memory

A limit of gigabytes cannot be reached in a run of 70 ms, so the limits are a few kilobytes and some values are 1,000 bytes.
The documented bound has a term of "some MiB" for writes on their way, which at this size would allow anything. The check uses
the growth that was really committed within 250 ms of the node filling up.

The bound holds only in seeds with no fault but moves, since a node that was away may be made to take a copy that does not fit.
Other seeds with limits check that `OOM` has a cause and changes nothing, and that the cluster heals once the large values are deleted.

| Broken on purpose | Noticed by | First seed |
|---|---|---|
| A full node does not tell its peers | A write ran although a copy's node was full | 17 |
| The same, with that check off | 6,570 bytes against a bound of 5,868 | 58 |
| A node that has room again does not say so | No write after healing; `OOM` without a cause | 5; 17 |

In 2,500 seeds nodes filled up 1,826 times, 19,046 requests got `OOM`, and the bound was checked on a node past its limit 2,239 times.

### What the long run found here

**An empty copy moved to a full node.** In seed 68,399 a node at 122% of its limit was given a partition whose last reported size was 0, which fitted
into a room of 0. Two writes had just arrived, so the node ended at twice its limit. Even a copy that is really empty would have had its writes stopped there.
Now every copy needs some room, both in a plan and when its move starts. `a_copy_that_was_last_reported_empty_does_not_move_to_a_full_node` shows it.

**The check of `OOM` was wrong in three seeds.** It measured only the visible tables, at one instant. In seeds 34,016 and 39,903 a snapshot that was
still arriving had filled the node, and that is real memory. In 37,413 one table grew as another shrank, and the node's sum of its shards' reports was over the limit for 3 ms.
The check now measures arriving snapshots, and accepts as a cause each table's largest size of the last 30 ms.

## What the scenarios show

Scenarios drive the same world from outside, a millisecond at a time, so they needed no new events. A plain `SET` did need a change to the
checker, which took it for a read of the state that it had just made.

These are three seeds each, on 8 nodes with 16 partitions and a write to each every 20 ms:

| Fault | Longest gap | The node has no active after |
|---|---|---|
| None | 34 to 40 ms | |
| Kill | 39 to 72 ms | 11 to 14 ms |
| Power loss, pause or isolation | 902 to 953 ms | 874 to 903 ms |
| Hung syncs, or a disk of 8 KiB/s | 42 to 55 ms | 1,047 to 1,072 ms |

Narrow networks were run on 3 nodes, with 12 writers of 30 kB that wait for their replies, in six seeds of 12 s each.
The gaps and latencies are of one of the narrow node's partitions, whose median is 3 ms with no fault.

| Node 0's | Named | Longest gap | |
|---|---|---|---|
| Uplink, 250 kB/s | 6 of 6, after 1.0 to 1.1 s | 0.6 to 1.0 s | |
| Uplink, 500 kB/s | 6 of 6, after 1.0 to 1.8 s | 0.5 to 0.6 s | One write failed in one run. |
| Uplink, 1 MB/s | **1 of 6** | 0.3 s | The median stays at 125 to 202 ms. |
| Uplink, 2 MB/s | **0 of 6** | 0.1 to 0.2 s | The median stays at 91 to 94 ms. |
| Downlink, 250 kB/s | 6 of 6, after 1.0 to 1.1 s | **1.8 s** | One write failed in each run. |
| Downlink, 500 kB/s | The same | 1.0 to **1.8 s** | One write failed in one run. |
| Downlink, 1 or 2 MB/s | The same | 0.3 to 0.8 s | |

We guessed that a shared uplink of 1 MB/s would act like the real test's two links of 500 kB/s, and that first scenario failed.
Its queues probably hover around the detector's floor of 140 ms, but we did not trace that. It is kept unchanged, as an expected failure:
`an_uplink_that_makes_writes_fifty_times_slower_is_always_named`.
It belongs with [the narrow uplink that is not named](bugs/new-narrow-uplink-not-named.md).

The 6 of 6 at 500 kB/s was luck. That test failed when other changes shifted the seeds, so we ran 40: in 7 the node was not named in the 5 s after the fault.
In the others it had lost its actives after 1.1 to 2.4 s, and no gap in any passed 0.7 s. The writes are large for the line, as with
[the uplink that is named late](bugs/new-narrow-uplink-named-late.md), but we did not trace the cause.
`a_node_with_a_narrow_uplink_always_gives_up_its_actives` keeps the rate and the bounds, has all 40 seeds, and is expected to fail.

Two more outages show, and no test bounds them:

- When 48 writers of 500 kB outrun an uplink of 10 MB/s, the small writers beside them are served, with a p99 of 53 ms. But at least one of the loader's own six partitions takes no write in 6 s.
- When all three disks take 8 KiB/s, nothing moves, as promised, and partitions go 3.5 to 4 s without a write.

## The long run

Seeds 0 to 99,999 were run at `b399e9c`. All passed but the four [above](#what-the-long-run-found-here). After those fixes, the ones with
memory limits were run again, about one in eleven, and all passed. Later clock faults have renumbered the seeds, so those named here replay only at that commit.

A sample of 18 mutations, five of them new, were all noticed: one by its scripted test, and the others within 2,500 seeds. The latest was a tenure that opens before its close is confirmed, at seed 1,581.
The rest took under 230.

The 2,500 seeds of `cargo test` take 275 s of CPU time in a test build, and 165 s in a release build.

### With slews, huge steps and reboots

Seeds 0 to 99,999 were run again at `10c9659`, and three failed. All three pass at `cbb57f9`, but that shows nothing, since the runs differ there.
So we traced each at `10c9659`, and tested its cause by making one change to that commit.

| Seed | Failure | Whose fault | State |
|---|---|---|---|
| 18,465 | No committed state explained a hold | The product's | Fixed by `9f8f429` |
| 53,646 | A hold was found 443 ms after its time | The product's | [Fixed since](clock-leads.md) |
| 45,595 | The cluster did not come to rest | The simulator's | Corrected |

#### Reboots took cluster time three days ahead

In seed 18,465 three wall clocks went back by three days, and the map recorded that as a negative lag. One of those nodes was then removed, so most of the members had clocks that had never stepped.
All lost power. Those members started at their wall clocks less the lag, and the others followed them. That would end every hold.

A tester had meanwhile found the same fault [in another way](bugs/new-huge-step-mended-by-reboots.md#the-floor), and since `9f8f429` such a process starts at the floor.
With only that rule added, the seed runs the same up to the reboots, and then passes.

#### One reboot during a huge step back lengthens holds

In seed 53,646 the wall clocks of six nodes went forward by 17 years, and then back. Before the map had the step back, two nodes were down and node 3 had rebooted.

1. Node 3 started at the floor, 558 ms behind. It heard three right clocks, but needs four to catch up.
2. It reported `may_be_behind`, which keeps the leader from using its clock. But a process says so only for twice its reply limit, which was 174 ms here.
3. The leader then took the largest of the four leads, and set the lag to 558 ms instead of 0. The three right nodes went back by about as much.

So holds last longer by the age of the floor, which can be 10 minutes plus the outage. None ends early. By the code, three nodes with one down are open to it too, but we did not run that.

| Option | Result |
|---|---|
| Report `may_be_behind` until most agree or all answer | The seed passes: the lag becomes 0 once the two nodes return. But by the code, nodes that boot in 1970 at different moments beside a dead one would refuse new holds for as long as it counts, or until their clocks are set right. Not taken, since we have not tested that cost. |
| Let half of the members outvote a clock that is behind | Not built. It would help only clusters of an even size. |
| Leave it, and list it | Chosen at first. A late hold sells no seat twice. |

`a_clock_that_is_behind_sets_no_lag_however_long_the_missing_members_stay_away` showed the second step. [The first option was taken later](clock-leads.md).

#### A queue outlasted the time to heal

In seed 45,595 node 4 had a downlink of 3,000 bytes a second through a storm of 50 s. Healing lifts the rate, but what is queued keeps its time, even for closed connections, and new frames wait behind it.
The faults ended at 50.2 s, and the check gave up at 110.2 s. The queue lasted until 113.0 s, so the simulator itself had kept the node cut off all that time.

The 60 s now count from when the queues that exist at the start of the wait have drained. With the same faults and load, the seed comes to rest 78 ms after that.
Emptying the queues at healing would also have worked, but would change the run of every seed with a narrow link. This changes only when the check gives up.

### After the last fixes to the clocks

Seeds 0 to 99,999 were run at `cbb57f9`, and three others failed.

| Seed | Failure | Whose fault | State |
|---|---|---|---|
| 18,388 | Holds from before the storm ended 119 ms early | The product's, near a documented limit | [Fixed since](clock-leads.md) |
| 89,231 | A hold was found 733 ms after its time | The product's | [Fixed since](clock-leads.md) |
| 93,126 | A minority of the clocks moved the lag to 45 ms | The product's | [Fixed since](clock-leads.md) |

#### Reboots took up a slew in parts

In seed 18,388 all three clocks were slewed forward by 122 ms, and the machines rebooted six times meanwhile. Each process started at its wall clock, so cluster time gained 40 ms, then 74, then 119.
Most wall clocks were never over 60 ms ahead of it for long, so the map recorded nothing.

Holds really do end early here. It is the first of [the limits](../docs/guarantees.md#limits): half of the machines or more rebooted before the map had a step forward.
The check waives that case, but it took a step as recorded whenever the running processes were within 60 ms of the wall clocks, even if earlier reboots had put them there.
The seed passes if the waiver also covers a lag that lacks over 60 ms of all that the wall clocks have gained. We did not take that, since it would excuse more early holds than the check does now.

#### A huge step back beside a slow clock lengthens holds

In seed 89,231 node 0's wall clock was 1,336 ms slow. The other two then went back by three days. A node that has made that step, but still has the other's answer from before it,
sees clocks that are off by 0, by -1,336 ms and by three days. Two of three are then at least 1,336 ms back, so it follows them that far, as for any small step. All three steady clocks lost 1.3 s.

A huge step should leave holds their length, but here they last longer by the slow clock's error. None ends early.
A wall clock that is before the floor could be left out of that count. But every ordinary step back past the floor has such clocks too, so that is no small change, and we have not tried it.
`a_huge_step_back_beside_a_slow_clock_moves_no_steady_clock` showed the fault, and passes since [the fix](clock-leads.md).

#### One wrong clock of four raises the lag

In seed 93,126 the right clocks were 50 ms apart. The node with the earliest was down, and node 1's was minutes ahead. Node 2 had caught up over links of up to 30 ms, and had stopped 12 ms short of the earliest clock.
So the leader saw leads of 45 ms, 62 ms and 288 s. When exactly half of the members lead by over 60 ms, it follows steps from 30 ms on, or the other half would refuse `TIME`. Here the wrong clock made up that half.

The lag of 45 ms made `TIME` agree with the two right clocks that ran, and a higher lag ends no existing hold early. But a minority should never move the lag, and after reboots holds could last that much longer.
Using the lower limit only when all members are heard would stop it, at the price of more [refusals beside a dead node](bugs/new-equal-clocks-refuse-time.md). We have not tried that.
`one_wrong_clock_of_four_beside_a_dead_node_raises_no_lag` showed the fault, and passes since [the fix](clock-leads.md).
