# The exact rules of cluster time

[The manual](../docs/guarantees.md#time) had all of this, and a newcomer could not find in it what to do. It now has what users need, and this page has the rules as of 0.8.0.
The options that lost are in the entries for [the clocks](cluster-time.md), [asking first](ask-first.md), [witnesses](witnesses.md), [slews](slews.md), [right clocks that differ](clock-spread.md),
[huge steps](bugs/new-huge-step-mended-by-reboots.md), [leads](clock-leads.md), [reboots and resets](early-holds.md) and [the boot record](boot-record.md).

## How it is kept

Each node has a **steady clock**, which counts on the machine's oscillator, where NTP cannot step or slew it. It also counts the time
that the machine is suspended. Nodes ask each other for their steady and wall clocks whenever a request comes. They also do so routinely, every 200 ms,
or every 25 ms times the number of members if there are over eight.

**A request is evaluated only once most members have told their clocks, in answer to a question that was asked after it came.**
Every majority includes a right clock. So if most answers say that a deadline has passed, that was true at some moment during the request.

That costs one round trip. The question goes to the nearest members that make a majority, and one spare. If they disagree or are late, all are asked.
The work grows with the cluster, so requests share rounds. While one is under way, the next waits for it, but at most 2 ms for every 8 other members, and never over 15 ms.
If most of the partition's copies were among those that answered, a read or a refused hold needs no second round trip, unless its reply contains a time, as `PTTL`'s does.

| Question | Rule |
|---|---|
| Is a hold over? | Yes, if most answers are past its deadline, by both of their clocks. |
| Is it still there? | Yes, if most answers' steady clocks are not past its deadline. |
| What time is it, for a new hold, `PTTL` or `TIME`? | A time that most steady clocks were not past. Most answers must be within 60 ms of it, by both of their clocks. |
| What if later requests on the partition have overtaken this one? | It finds a hold only if the hold was still there for them too, within 40 ms. Its `PTTL` and `TIME` must be as recent as theirs. A new hold is not affected, since it counts from when it was sent. |
| What if the answers settle none of that? | The request waits up to 1.5 s for further answers, and then gets `TRYAGAIN`. It gets that at once if the clocks are over 1.5 s apart. |
| What time does a change get, in [backups](../docs/backup.md#what-a-restore-gives) and `tail`? | One that most steady clocks had reached, at most 60 ms before the request's own time. If the steady clocks trail most wall clocks by over 10 ms, the excess comes off those 60. If there is no such time, a write that needs no clock is still served, and its change is marked as unvouched. |

| When | Then |
|---|---|
| A node's steady clock is off | It moves just far enough to be among most members' clocks, by answers that are no older than the first to show it off. One that was behind, as after a freeze, also [regains its old distance from its wall clock](freezes-add-up.md), once that is right and as far as the answers allow. One that hears too few members to know, or hears them late, is told by a peer that hears most. |
| The two halves of a cluster disagree | Once all members answer and most wall clocks agree, the half that is ahead goes back to those clocks. If that is not far enough, the [clock lag](#when-most-wall-clocks-are-set) grows by the rest. |
| A minority of members is down | That costs nothing while the clocks are right, and no Raft leader is needed. But too few may be left to outvote a wrong clock. |
| Most members do not answer | The node serves only stale reads. All else gets `TRYAGAIN`, even in a partition that has all its copies, since the others may have [recovered without this node](../docs/recovery.md#losing-a-site). |

Every member counts towards "most", with two exceptions: one that has been dead for `rebuild_delay`, which `status` calls `lost`, and one that was added and has never had a copy. An added node takes its time
from the others, and gets no copy until most have answered it.
A member becomes `lost` only while most members are up, or by `force-election` or `recover`. So a minority cannot become most by waiting.

A `READONLY STALE` read asks nobody. It shows a key until its deletion is committed, about a second after it is due, and its `PTTL`
and `TIME` go by that node's steady clock alone.

## Where the 100 ms go

A hold starts no earlier than one right clock shows, and ends only once another has passed its deadline. So it can be short by:

| Cause | At most |
|---|---|
| What right clocks differ by | 60 ms |
| Rounding | 5 ms |
| What a clock takes up in a reboot, since the map has its lead only within 5 ms, and up to 300 ms late. The fastest slew gains 25 ms in that time. | 30 ms |
| **Sum**, which the build checks | **95 ms** |

A hold can be long by the 60 ms of doubt about its start, and the 40 ms by which a request may be overtaken. The [limits](clock-limits.md) say what these sums leave out.

## When most wall clocks are set

Suppose that NTP steps every wall clock forward by an hour. Holds must not all end, but `TIME` must show the new time. So cluster time stays as it is,
and the cluster map records that it is now an hour behind Unix time. The map has three such figures:

- The **clock lag** is Unix time minus cluster time. `status --json` has it as `clock_lag_ms`, and it can be negative. "The lag" on this page means this, and not replication lag.
- The **floor** is a cluster time that is known to have passed. No node goes back past it. It is renewed every 10 minutes, and with each new lag.
- A member's **lead** is how far its own wall clock is from cluster time plus the lag. The map keeps it accurate to 5 ms, unless it is over 560 ms.

A slew counts as a step that is spread out. `TIME` follows the wall clocks, so it can go back.

| Most wall clocks | The cluster | Holds that exist |
|---|---|---|
| Drift from the oscillators, or are a little off | Steady clocks follow by at most 100 ppm. | Move by at most 60 ms in 10 minutes. |
| Go forward by over 60 ms | Cluster time stays, and the lag rises. | Keep their length. |
| Go back by 30 ms to about 26 hours | Cluster time goes back too. If that passes the floor, the floor is lowered first. | Last longer by the step, so none ends before the wall clocks show its deadline. |
| Go back further | Cluster time stays, and the lag falls. | Keep their length. |

A Raft leader changes the lag or the floor within half a second. Until then, requests that depend on the step wait, or get `TRYAGAIN`.

Right clocks differ a little, so one wrong clock could make it seem that most had moved. A change of under 500 ms therefore needs more evidence:

- The cluster follows it forward only if no clock has stayed behind, or most have gained over 70 ms since the lag was set.
- It follows it back only as far as the clock that is furthest ahead. So if most clocks go back by 400 ms and one stays, new holds wait 340 ms until you set that one too.
- A member that does not answer is assumed to be as far from the others as any two were when all last answered, and at least 60 ms.

## Restarts and reboots

Restarting a process does not move its steady clock, even if the wall clock was stepped meanwhile. Once most members have agreed with that clock, the node
saves it in the [boot record](../docs/recovery.md#restarts-and-reboots), and the next process on the same boot goes on from there.
While no process runs, the steady clock may follow the wall clock by the usual 100 ppm, which is 60 ms in 10 minutes.

After a reboot, or without that file, the steady clock starts at the wall clock less the lag and the node's lead. If that is before the floor or after the year 2100,
or if it undoes a step back of over 26 hours, it starts at the floor. The other members then correct it.

Such a clock is a **guess** until most members agree with it, and it has heard either a clock that is no guess or every member.
If the answers leave open that it is over 30 ms behind, it stays one for 3.5 s more. A restart neither ends nor prolongs that.
Guesses cannot outvote a clock that kept running. When they alone are a majority, they end no hold that the latest running clock has not reached, and go back to that clock. Only answers from the newest round at that moment, or a later one, decide that.
So one machine that stays up carries the holds through a step of all wall clocks.

A guess does that too, once most members have agreed with it. Its **margins** say how far from their time the links' delay may have left it. If it shows that a survivor was frozen, holds go by it, and can end up to 60 ms early.
The other guesses go back to within those, and none follows a clock that has fallen behind them.

If all the others boot and one member stays silent, as after a power cut that it did not survive, that one may know better. `TIME`, new holds and overdue keys
then get `TRYAGAIN`, and `status` says that a node "has booted". Other requests are served. Any of these ends it:

- The member answers, or becomes `lost`.
- You force an election without it.
- You run `braidstream reset-clock ID --yes` for any node that has booted. Do so only if no wall clock was set forward while the machines were off.

## As an operator sees it

This describes commit `121f299e`.

### A skewed clock

A node is **skewed** while its wall clock is over 500 ms from the cluster's. It goes on serving, but `status` names it and does not say `healthy`.
The metric is `braidstream_clock_skew_milliseconds`.

**Set the clock right.** A step is safe. The cluster is then healthy again by itself, after at most about as long as the clock was off.

With nodes down or links cut, too few may answer to outvote a wrong clock. An error of over 60 ms then delays or refuses requests, and `status` says which clocks a node hears.

| The wrong clock | What waits, or is refused |
|---|---|
| A wall clock that is behind | `TIME`, `PTTL`, new holds with a relative expiry, and keys that are overdue by less than the error |
| A wall clock that is over 90 ms ahead | `TIME` and absolute expiries |
| A steady clock | Any of these |

In a cluster of one or two nodes, every clock must be right. The [known issues](../docs/known-issues.md#wrong-clocks) list other delays.

### Clocks that are apart

If `status` says that a node "hears clocks that are 300.0 s apart", too few nodes run to tell which steady clock is right.
That happens when a machine is frozen, or boots with a wrong clock, while another is down.

1. Set every wall clock right.
2. Start any nodes that are missing.
3. If that is not possible, reset each node of which `status` says that "its own is ahead":

   ```sh
   braidstream reset-clock 1          # says how far it would move
   braidstream reset-clock 1 --yes
   ```

That takes the node back to the others' time, so it cuts no hold short. If its time was the right one, holds last longer by the gap.
If you know that the node that is behind was frozen, name that one and add `--was-frozen`. Holds then keep their length, but end early by the gap if you were wrong.

`reset-clock` needs the admin password, but no restart and no Raft leader.

`cargo test --test surroundings clocks` tests this page on real nodes. The journal has [the exact rules](cluster-time-rules.md), and the options that lost.
