# Users, and the counts behind INFO

A trial of moving in stopped at two things. A dashboard had to be given the password that can overwrite any seat, and
redis_exporter reported a healthy node with no keys. Users are commit `f2489dce`, and `INFO` is `ecbc8cdd`. The other
options below were weighed on paper, and not built.

## Where users are kept

| Option | Verdict |
|---|---|
| On each node, as Valkey does | A node that misses a `DELUSER` lets that user in for ever, and a new node knows nobody. |
| In a key | Every login would depend on one partition, and `FLUSHALL` or a restore would change who may log in. |
| **In the map** | Every node follows it already, and has it before it serves. |

The map holds each user's rules as words, and does not know what they mean. So the replication layer stays free of
commands, and a later release that parses more rules cannot make two voters apply one entry differently. The price is that
`ACL SETUSER`, which edits a user, is a compare-and-set: the node works out the new rules, and starts again if any user
has changed meanwhile.

A node may skip versions of the map, and so miss a deletion that is followed by a new user of the same name. The old
user's connections would then get the new one's rights. So each user records the version that created it.

## Where rules are checked

One function decides, and the port calls it before it picks a handler. It looks the command up in a catalog, and refuses
what is not there. Putting categories in the two command tables would have made the compiler ask for them, but those
tables have no subcommands, which rules must name. A test walks `COMMAND LIST` instead.

Three things act later than the request that started them:

- **A script** runs on a table thread, where a program is only bytes. So permissions are flat bytes too, which the script
  carries and the same function reads in place. The default user's script carries one zero byte.
- **A blocked command** is checked again before each attempt. Ending it from the once-a-second sweep would have let it
  take an element for up to a second after its user had lost the key.
- **A subscription** is checked for each message, for the same reason.

A transaction whose user's rules change is aborted. Valkey checks its commands again, which would need a second copy of them.

## What Valkey lets through

By its own command table, Valkey 9.1 asks only read access for `HGETEX` and `XREADGROUP`, which change their key. It asks
only write access for `XCLAIM` and `XAUTOCLAIM`, which return entries. We ask for both. Its scans and keyspace events
take no account of key rules, and a key's name often holds a buyer's. We filter them. Apart from those, a test compares
every data command's verdict with Valkey's, with a foreign key in each position, after each of 23 edits of a user.

## Counting for INFO

Shared counters would make all threads write the same cache lines for every `SET`. So each thread has its own, with plain
loads and stores, and `INFO` adds them up. One evaluation in 64 of each command is timed. A single countdown for all
commands would have missed some for ever, in a client that repeats a pattern of 2 or 4.

Keys with an expiry are not counted. Sorted runs do not record their number, and a write may replace a key on disk without
reading it. `INFO` says `expires=-1`, since parsers expect the field and 0 would be false.

A model that wrote none of this tried the commands as a restricted user, and reached no other key. [Another](final-check.md#single-parts) checked users through faults and recoveries.

Neither the cost of counting nor that of a named user's checks has been measured by itself.
