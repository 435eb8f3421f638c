# A flush deletes only what is older than itself

**The problem.** `braidstream flush` sends a step again when its answer is missing. The first can arrive after the command has ended, and [delete later sales](bugs/y71-late-flush-deletes-sales.md). A model did this work.

| Option | Verdict |
|---|---|
| The fences of `restore` | They are keys. A flush must delete them, could not write them in a full cluster, and a killed one would leave its own. |
| Never send a step again | The command fails at any failover, and its last step can still come after a second run. |
| A seqno and the table's own id, as `WATCH` had | The id changes at each failover. A flush would take a new seqno then, and so would one that wakes a day later. |
| **A committed seqno for each partition, taken before any deletion, and the map's history** | Chosen. Committed seqnos outlast failovers and moves. After a forced election or a recovery, or at another cluster, a step is refused. |

Once a flush has succeeded, no key is as old as its start, so any late step does nothing.

**Wrong guess:** that only clients give a key a new seqno. The expiry of a field does too, so a hash of holds would have outlived the flush in silence.
A collection's generation would tell its age, but is forgotten once it is on disk. So a step looks at the hash's first field, whose seqno no expiry changes.

**Second wrong guess:** that such a hash could be deleted while the command was alive. That [deleted fields that clients had just added](bugs/new-flush-deletes-a-written-hash.md).

| Option | Verdict |
|---|---|
| Delete it if none of its rows is new | `HPERSIST`, which confirms a hold, and `HDEL` write no row. Reading every row from disk is unbounded. |
| The seqno of the last client's write in each hash's head | Exact, but it changes every format that has a head, and each write pays. |
| **Keep every key that has changed, and fail if only an expiry may have changed one** | Chosen. A success keeps the promise exactly, and a failure loses nothing. A new row in memory proves a client's write. |

**Cost.** One more round trip for each partition, all at once. A key that is written during the flush stays, with its older elements.
While fields of hashes keep expiring, the command may have to be run several times.

**What is left.** A run that stalls before it has read every partition's seqno has deleted nothing, and is to the cluster a flush that starts when it wakes. Nothing can tell it from one that the operator has just started.
