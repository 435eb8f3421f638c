# An audit of the finished system

A reader who wrote none of the code went through the engine, the table, the node, the Raft store, the
data folder's code and the manual's caveats. The judgements are model-labelled.

## Bugs

Each was found by reading, and its test fails when the fix is taken out.

| What went wrong | Fix | Test |
|---|---|---|
| One request that touched over 16 MiB of overdue keys aborted the node. It was undone as too large, but undoing deleted the keys again. | Undoing deletes only as many as fit. | `reading_more_overdue_keys_…` |
| A checkpoint, a snapshot or the garbage thread could take a batch of tasks, do its own part, and wake nobody for the rest. Those requests had no timeout, and waited for the next task. | Leftovers wake the table thread. | `tasks_that_a_visitor_leaves_behind_…` |
| Each script is limited, but a queue of them was not. The data thread waited for it, missed its heartbeats, and the partition failed over. | After 2,000,000 script steps in a batch, hashes included, requests go back to the data thread to be held. | `tests/slow_requests.rs` |

Refusing the rest of such a batch would be simpler, but would fail an honest pipeline of writes to a
large hash. A limit in time would misfire on a starved machine, and make the simulator irreproducible.
The simulator also passed 1,000 seeds with each request counted as 1,000,000 steps, which forces the new path.

Nothing wrong was found in the unsafe code of `table/src/raw.rs`, in the seqnos of staged changes
across aborts and map changes, or in `WATCH` versions. `SCAN` and `DBSIZE` during a move do what
docs/clients.md says.

## Assumptions

| About | Checked against | Result |
|---|---|---|
| openraft 0.10.2 | Its storage traits' contracts, its start-up code, and two of the options that we set | No mismatch. Writes keep their order, a vote is synced before it returns, and a purge is written with its snapshot. It warns against log reversion and against not saving the commit point: rules F5 and F2 are what make those safe. |
| The file system | The rules of `fsync` and `rename`, from memory | No mismatch in the identity file, the manifest, segment rotation or the Raft file. A file is synced before its rename and the folder after it, and a failed sync is never retried. |
| Redis Cluster | Hash tags, `MOVED` and the topology replies from memory, and real clients with TLS and a password | redis-py checks a certificate for `localhost` against 127.0.0.1, so `init` now puts both in it. After that redis-py, ioredis, node-redis and `valkey-cli` worked, in one run by hand. |

## Defaults

| Before | Now |
|---|---|
| The only founder of a grown cluster, emptied and alone at its start, founded a second cluster. | Such a cluster cannot grow. A marker file would be lost with the disk, or restored with the config. |
| Off loopback, clients sent the password in clear unless `--client-tls` was given. | `init` turns TLS on, and a config without it must say `plaintext_clients`. |
| `--password` showed in the list of processes. | The flag is gone. |
| A syntax error on the password's line quoted it into the log. | The message gives only the line's number. |
| The data was as readable as the umask allowed. | Folder 0700, log and checkpoints 0600. |
| A default start could warn about `max_connections`. | Only a chosen value warns. |
| TLS on the control port had no test with real nodes. | `tests/tls.rs` |

The HTTP port is unchanged: `init` keeps it on loopback, and it shows no keys or values. The password
was not in the logs, the status or the metrics of a running cluster.

## Fault tests that their authors had changed

| Change | Judgement |
|---|---|
| 1f7e3ae: redis-rs pipelines use the async client | Right, with the same assertions. In redis-rs 1.8 a blocking pipeline gets `MOVED` as a value, and retries only errors. But the commit also dropped the port test's check that a reminded client's resend is served. That is back. |
| `ack_beyond_sent` is expected twice | Right, and exact. The producer's reason is counted at both ends, and each node plays both parts. |
| `a_copy_that_still_refuses_reads_…`, rewritten | Right: it withholds the commit point instead of racing it, and checks both the refusal and the recovery. The first draft was never committed, so it could not be compared. |
| A corrected precondition in the replication scenarios | Not checked. No commit changes an existing scenario's conditions, so it predates their first commit. |
| 2cc232b: the simulator steps workers at random, and calls `answer` once a turn | Right, and no weaker: the node calls it once too, and no check or limit changed. But the simulator runs a turn whenever a worker has a request, so it could not find the lost wake-up above. |

## What is left

- Replicas cannot hand back the changes that they apply, and an edit of a hash costs its size. One
  pipeline that grew a hash to 20,000 fields took 47 s (test build, overloaded machine), with no error
  from redis-py and no node marked dead.
- A script that copies huge strings in few steps counts for less than its time.
- A `WATCH` that is refused watches nothing. A client that ignores the error runs `EXEC` unguarded.
- The node never calls `Log::close`, so harm to the last frame after a clean stop also looks like a
  torn write. Rule F3 covers it.
- A cluster that shrinks to one voter and grows again, and then gets that node's old disk back, still
  relies on the 500 ms wait in [forgetful-voters.md](forgetful-voters.md).
- redis-rs has not been run with TLS. The TLS runs of the other libraries are not in `tests/clients`.
