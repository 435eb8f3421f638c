# The promises, checked again on the finished code

The check was repeated by a reader who wrote none of the system, so the judgements are
model-labelled. [docs/guarantees.md](../docs/guarantees.md#the-last-check) has the results on
`f5652e4`. No run found a broken promise.

## What failed

Both failures were tests that log compression (4248caa) had left behind.

1. **The simulator failed 10 of its first 51 seeds**, with "malformed bytes". Its tap on the disk
   reads the log's frames itself, and took a compressed one for journal entries. It now decompresses
   them (d418c2a). No check changed.
2. **The 4 GB loading test failed its own check of the size.** Its values were one letter repeated,
   and the log held them in 39 MB. The node had still refused every open while loading. The values
   are now random, and the assertions are the same (1a08ceb).

The author of the compression read both changes, and found them as strict.

## Runs that were superseded

The checks began on `dac2db9`. Then the store changed once more, so they were all started again.

| On `dac2db9` | Result |
|---|---|
| 8 machines, 204 faults | 81.3 M requests, 112,262 changes/s, no violation |
| Seeds 0 to 999,999, with d418c2a | All passed, with the same counts as later |
| Overload at twice the flat-out rate | Stopped after a minute, as too light: the cluster took up to 1.47 M of the 1.83 M writes/s. Flat out, `bench` keeps too few requests in flight to find the peak. |
| Overload at 3 M writes/s | Stopped after 410 s, with the map unchanged |

## Set-up of the final runs

**Eight machines.** The plan and its seeds were those of run 4 in [chaos.md](chaos.md), which had
failed with two late answers. A ninth machine recorded at 220,000 requests/s, and kept asking to move
512 partitions, which completed 31 times. The plan fixes 81 power losses, cuts, delays and capped
disks. The other 123 faults were drawn on the machines, with no seed:

| Fault | Count |
|---|---|
| Kill; pause (5 of these hit the leader); clean stop; stall then kill | 9; 10; 8; 6 |
| Clock forward; back | 11; 12 |
| Empty disk; old disk; corrupt log, checkpoint and Raft log | 11; 10; 14, 5, 10 |
| Failed sync; full disk | 14; 3, of which 2 lasted until the node needed more space |

**One machine.** The 200 faults ran beside the stream tests, and then beside the trials. The load
average was between 20 and 52 at the starts and ends of the runs.

**Overload** ran on a machine of its own, so as not to starve the rest. Its 8 cores also ran the
load. Single seconds ranged from 0.66 M to 1.53 M writes/s, with slow ones at the very end, and the
cause was not looked for. No node passed 853 MiB of memory, nor the eight folders 15 GiB. A failover
would have raised the map's version. This run does not test the 2 s limit, since `bench` counts from
when a request was due.

## Fault tests that their authors had changed

| Change | Judgement |
|---|---|
| 7bf842a: chaos partitions that are only written, or mostly read | Right, and stricter. The model and limits are the same, and at the full rate mixed traffic did not shrink. One thing is looser: in one partition of 13, the trials time reads instead of writes. Such a read needs an established active and a majority too, and every node has hundreds of other partitions. |
| The simulator's last write at 1 ms, for seed 13247 | The reason is right: no system can answer in 43 ms over 30 ms hops and 50 ms syncs. But it sped up every seed, and so was weaker than it had to be. Now only seeds whose reply limit is under four hops and syncs get it (5518fbd). The million seeds ran that way. |
| A precondition in the replication scenarios, corrected before their first commit | The first form is lost, so all but the observers' scenarios were read against their names. None sets up something else. Seven set-ups were only implied, such as data in flight or chunks on disk. They are now asserted, and all held (74c2820). The "consumer" in `half_a_snapshot_is_seen_by_no_reader_consumer_or_restart` shows little, since a learner streams only from the active. |
| The 48-node run syncs its config files ([pacing.md](pacing.md)) | Right, and as strict. It syncs the config's folder and files, and nothing under `data`. |
