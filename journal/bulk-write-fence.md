# A fence for the writes of `restore` and `import`

**The problem.** These commands send blind writes, and send them again when an answer is missing. A request can wait in a kernel, a proxy or a paused process for any
time. It must not take effect once clients have been let in ([K14](bugs/k14-late-bulk-writes.md), [K15](bugs/k15-stalled-restore-wakes.md)).

| Option | Verdict |
|---|---|
| Reset the socket, or give requests a deadline | A proxy has the bytes already, a paused process sends new ones, and a deadline rests on clocks. |
| `SET NX` | Cannot overwrite, and brings back a key that a client has deleted. |
| `WATCH` or a script, on a key in each slot | No change to the nodes, but 16,384 keys. `WATCH` costs a round trip for each transaction, and a script has 50 ms. |
| A token in each table, beside its keys | Invisible to clients, but a new kind of change and of snapshot, for the log, checkpoints, `tail` and backups. |
| **An ordinary key in each partition, and a command that checks it** | Chosen. It is replicated, stored and recovered as any key is, so no format changes. |

**How it works.** `seats/src/bulk/run.rs` has the steps. One marker decides which run is current, and each partition's fence repeats that where it can be checked in the
same step as a write.

- Opening a fence is a write too, and can be late too. A first sketch used `SET`, which would open a closed fence again. So it is conditional on the key's version, read
  before the marker is checked. Closing is `DELIFEQ`, which is harmless when late.
- Attempts need no numbers. A write is one whole key with an absolute expiry, so all attempts in a run are the same.
- A killed run closes nothing. So `BULKSET` also leaves alone any value that is newer than the fence. The same rule makes a resent hash cheap, and turns a client's write
  during a run into an error, where it was overwritten in silence.
- Both commands use one marker, under the name that `restore` had. With one each, a run that stalled between its check and its claim would miss a whole run of the other.

At first a killed run's late writes could still create keys that a client had deleted. [A version in each write](bugs/new-killed-run-revives-keys.md) stops that.

**Cost.** A read and two writes for each partition, all pipelined, and two more words for each key. While a run lasts its keys show in `DBSIZE`, `SCAN` and `tail`, and after
a kill they stay until the next run. A restore leaves them out of a backup that has them. The nodes must be of this release. Throughput was not measured again.

## In detail

This describes commit `121f299e`.

### Bulk writes

`restore`, `import`, `export` and `flush` use commands that Valkey lacks. They are not for applications, and may change in any release.
They also reserve the key `braidstream:unfinished-restore`, and keys that start with `braidstream:fence:`. Other commands can read and delete those, but not write them.

Each restore or import first writes an id of its own, `run`, to a **fence** key in every partition. That lets the nodes refuse delayed writes of an earlier attempt.

| Request | What it does |
|---|---|
| `BULKFENCE key release` | Gives the key's string and its version. It is refused unless `release` is the node's own, such as `0.5.0`. |
| `BULKFENCE key version value` | Sets the key and gives 1, or gives 0 if it has changed since. It deletes the collections that earlier runs left unfinished in that partition. |
| `BULKSET fence run numkeys (key kind expiry value)... version` | Replaces whole keys. `kind` is a name that `TYPE` gives. A collection's value is its packed elements. `expiry` is in Unix milliseconds, or 0. The kind `expiring-hash` also carries its fields' expiries. |
| `BULKFOLLOW slot request ...` | What the [`standby` commands](../docs/recovery.md#a-standby-site) send. It needs the admin password. |
| `BULKFLUSH slot cursor` | Deletes some keys of that slot's partition, and gives the next cursor. It starts and ends at 0. |

`BULKSET` gets `FENCED` unless the key `fence`, in the same partition, holds `run`. It never replaces a value that was written after the
fence: it gets `CONFLICT`, or does nothing if the value is its own. If a key may have been deleted after both the fence and `version`, it
writes nothing, and gives the version to send instead.

A collection over 256 KiB comes in parts, of kinds such as `hash-first`, `hash-middle` and `hash-last`. Between the first and the last, commands find no such key, though
`DBSIZE` counts it and `tail` shows its parts. If the last never comes, the next run or a flush deletes the key, or else it expires a day later.
Meanwhile a reserved hash in the partition has a field of that name, its **intent**. If a client has replaced the earlier parts, the intent is still there, so every later part gets `CONFLICT`.
If every field of a hash expires, its last part names the latest time, as in `expiring-hash-last-1800000000000`. From then on, a resend may find no key.
