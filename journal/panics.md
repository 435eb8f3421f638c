# A bug that one request reaches

## The problem

In 0.5.0, a transaction with `TIME` that took 10 ms stopped its node, and so did a slow `EVALSHA` of an unknown script. The slow log
decoded programs with a decoder of its own, which lacked those two steps and called `expect`. The client then sent the request to the next node.

Programs now have one decoder. `seats/src/commands/program/tests.rs` gives every opcode and every command to all its readers, and
does not compile if an opcode has no case. But any other bug on a request's way would have done the same, because every panic aborted the process.
That was deliberate: a thread that unwound had once left its partition stuck on a node that looked well.

## What is contained

A panic is caught only where we know what it can have damaged, and that is thrown away. Every other panic still aborts.
[Embedding](../docs/embedding.md#the-table) and [Recovery](../docs/recovery.md#panics) say what each costs. These cases took thought:

- **Staging.** The first plan was that a panic in any method with `&mut self` fails the copy. But a client resends, so a request that panics
  in `stage` would have failed each copy in turn. Staging touches only the overlay. So the table discards that, the tenure ends, and the next opens once the log is committed.
- **Snapshots.** For the same reason, a panic in reading one fails no copy: its rebuild would make the next copy read the same data.
  A checkpoint whose image panics carries the copy's log forward, as it does for a busy copy. Otherwise every node would stop at its next checkpoint, and again after each restart.
- **Scripts.** mlua turns a panic into a Lua error, which `pcall` can catch, and our own bridge would have unwound through C. The panic is now held, the script is stopped as at its time limit, and the panic goes on from outside.
- **The port.** Its reply could be half written, and its request may have been sent on. Closing the connection is the only truthful answer.
- **The simulator** checks its rules by assertions, some of them inside tables. So nothing is contained until the runtime turns it on.
- **Readiness.** A failed copy makes the cluster unhealthy, but leaves its node ready. One bad change fails three nodes' copies, and a load balancer would drop them all.

## What becomes of a failed copy

These were weighed from the code, and only the last was built.

| Way | Against it |
|---|---|
| Delete it, mark it damaged, and let it catch up, as after a bad sector | Nearly no new code. But a change that panics one copy will usually panic all three, and they would all delete their logs. |
| Build the table again from the node's own disk | It meets the same change again, and the shared log cannot replay one partition while the node runs. |
| Leave it out of elections, and fail over at once | A failed active can have acknowledged writes that a good copy lacks. |
| Keep the log, and ask the active for a whole snapshot | One new message, and one new field in the active's report. |

Only the table has failed, so the copy goes on logging and voting, and no rule of elections changes. A failed active hands over in the usual way.

Two first drafts were wrong on paper. In one, a failed copy took no records until its snapshot came. With two failed copies, the good one could then
never commit its branch record. In the other, the snapshot was sent at once. It is at the commit point and replaces the log, so it could drop records that the copy had acknowledged.
Now the active stops sending records to that copy, waits until those that it sent are committed, and then freezes the snapshot. `scenarios/rebuilds.rs` has both cases.

## What unwinding costs

The release build used to have `panic = "abort"`. Three nodes with 256 partitions shared three cores of an idle 32-core AMD EPYC, with their data in memory-backed storage.
They took the on-sale flat out from other cores (`bench --warmup 2 --duration 10 --in-flight 8192`). The two versions ran in turn, and no answer was wrong.

| | Writes/s in each run | Median | Code |
|---|---|---|---|
| 0.5.0 (`7b301d6`) | 224,912, 287,473, 296,536, 289,331 | 288,400 | 28.6 MB |
| With containment (`9f3f292`) | 242,027, 270,056, 286,682, 291,809 | 278,400 | 33.2 MB |

The median is 3.5% lower, which is inside the spread of the runs. So a cost of a few percent is neither shown nor ruled out.
The second commit also has the new decoder, the new events and the other changes since 0.5.0. Unwinding was not timed by itself.

## Tests

`tests/panics` runs real nodes whose table, port and gateway wrap the seat store's, and panic when the test says so. The shipped program has no such switch.
We broke five rules on purpose, and the tests noticed four: checkpointing a failed copy, keeping an image that panicked, sending the snapshot before the commit, and ignoring a panic in replay.
They pass if a shard goes on evaluating after it has discarded its overlay, since the node redoes those results anyway.

We also read the commands, the Lua bridge and most of the port for an `expect`, index, overflow or recursion that a client can reach, and found no other.
Recursion is bounded in patterns (200), JSON (128) and replies. `no_command_panics_on_odd_arguments` sends 100,000 requests with extreme arguments, for every command that `COMMAND LIST` names but `QUIT`, to a build that checks for overflow.

## What a second tester found

A tester (a model) who wrote none of this ran four of those nodes under recorded load. It switched on panics in nine of the table's methods at random,
among kills, stops, pauses, drains, moves and checkpoints. In 13 minutes there were about 1,200 rebuilds and 200,000 acknowledged writes. None was lost, and no answer was wrong.
About 190 requests aimed at recursion, large allocations and Lua's C code caused no panic and stopped no node.

| Found | Change |
|---|---|
| The active had failed, and the one good copy was behind. The manual said to restart any of the partition's nodes, and that did not help. | `status` names the active's node as the one to restart |
| Every copy had failed, and restarting one node did not help. The other two committed a branch record meanwhile and dropped it from memory, so the good copy needed a snapshot. | A failed active keeps its records for every absent copy |
| Requests with no key borrow partition 0's table, so a node refused `PUBLISH` while that copy had failed | They borrow another table of the shard |
| A panic in the middle of writing a message made the count of waiting bytes wrap. The node then delivered no more messages. | Each mailbox remembers what it has counted |
| With `RUST_BACKTRACE` set, the thread that panicked looked up the trace's names. On busy cores that took long enough for other requests to get `TRYAGAIN`. | Another thread does it |

## What is left

- A change that panics every copy stops its partition until one node runs a version without the bug. Skipping the change would lose an acknowledged write.
- A bug in `expire` fails whichever copy is the active, and so each in turn. The rebuilds back off to 17 minutes, and that partition is then mostly unavailable.
- A node refuses requests with no key while all the copies of partition 0's shard have failed. With no more partitions than table threads, that is just one copy.
- A failed active can give no snapshot. If the only good copy needs one, the partition waits until the active's node is restarted.
- Stack overflows, failed allocations and crashes in Lua's C code still stop the node.
- The simulator fails no table, so rebuilds have not met network cuts, damaged disks or wrong clocks.
