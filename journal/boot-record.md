# What a machine remembers between processes

[cluster-time-rules](cluster-time-rules.md#restarts-and-reboots) describes the result. Models did all of this work.

## The problem

A steady clock died with its process, so [restarts could end holds early](bugs/new-restarts-beside-a-dead-node-end-holds.md). That entry shows two cases with the same clocks, in which
the holds must stay and must end. They differ only in their past: in the first, most members had agreed with the earlier steady clock, and in the second nobody had.

## The design

Once most members' steady clocks are within 60 ms of its own, a node saves its offset from the monotonic clock. It saves it again at each change, before any answer leaves.
A process on the same boot starts from it, so a restart is like a pause, which the rules already cover.

| Question | Chosen | Rejected |
|---|---|---|
| Where? | Memory-backed storage. The name has the boot id, the lineage and the node. | The data folder: it is copied and restored, and a write there can hang with the disk. |
| Which folder? | `BRAIDSTREAM_RUNTIME_DIR`, or else `/dev/shm/braidstream-UID` | systemd's `RUNTIME_DIRECTORY`: a node could inherit another service's, which is emptied when that stops. `XDG_RUNTIME_DIR`: services and containers have none. A config key: configs move between machines. |
| Other users | The open folder and the file must be this user's, and writable by nobody else. No link is followed. | A keyed checksum: clusters on loopback have no secret. |
| The folder cannot be used | A warning, and the node starts as after a reboot. A failed write removes the old record. | Stopping: any local user could then stop the node, by taking the name or filling `/dev/shm`. |
| The format | A line with the version, a CRC-32C, and JSON. It is replaced by a rename. | Fixed fields in a mapped file: faster, but the clock changes about once in 10 s. |
| Time namespaces | The record has the namespace's offsets, and counts only under the same. | Converting between them: nothing needs it. |

A process also looks under the lineage that its folder had when it started. At first it did not, and an independent tester, a model, cut holds by three days: a sole survivor
was set right and restarted, and `recover` gave it a new lineage before it had read the record.

Local clusters keep the records in their own folder, so tests leave none behind and cannot find each other's. `Cluster::power_off` deletes one.

## A frozen clock beside a dead node

A restart used to mend that, and now keeps the wrong clock. To the two nodes it looks exactly like a step that only one of them has let pass, so the operator must say which it is.

| Option | Verdict |
|---|---|
| **`reset-clock ID`** | Chosen. The running node moves its steady clock to its wall clock. The request names the distance that was shown, so a late or repeated one is refused. |
| Delete the record, and restart | It works, but restarting a second node of three can cost [an outage](bugs/k52-restart-after-a-death.md), and nothing checks which node was chosen. |
| Drop the record when its clock is disputed | That is the first case again, once one machine has rebooted. |

## Reboots

They cannot be fixed. If most machines are off while their clocks are set forward, every disk and every clock is as it would be after an outage of that length, and then the holds must be over.

So a machine should not start its node before NTP has set its clock. The unit had `After=time-sync.target` for that. systemd's manual for `systemd-time-wait-sync.service` confirms that the
target waits only if such a service is enabled. The unit does not pull one in: which one fits depends on the NTP daemon, and with no time server in reach that one waits for ever,
though a single wrong clock is harmless. The unit [now waits by itself](early-holds.md), and `reset-clock` has another default.

## Tests

In `tests/surroundings/clocks/doubt.rs`: the two that begin `slow_clocks_that_are_set_right`, `a_frozen_clock_beside_a_dead_node_is_mended_by_the_operators_word`, and
`status_tells_how_to_mend_a_node_that_started_with_a_slow_clock`, for a clock that must not be saved. The file's own are in `crates/runtime/src/boot_record.rs`.
No test runs a node under systemd or Docker.
