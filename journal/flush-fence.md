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
It deletes such a hash only if that is unchanged since an answer that the command has read, and otherwise asks for the step again. A killed flush cannot do that, so it undoes no later write.

**Cost.** One more round trip for each partition, all at once. A key that is written during the flush now always stays, with its older elements.
A large hash that changes in each of 1,000 round trips fails the command.

**What is left.** A run that stalls before it has read every partition's seqno has deleted nothing, and is to the cluster a flush that starts when it wakes. Nothing can tell it from one that the operator has just started.
