# The expiry of a hash's fields

## The problem

`HSETEX section FNX PX 8000 FIELDS 1 12 ada` is a natural way to hold a seat, and it got an error. `import` refused such hashes.
A field can be a hold, so it needs all the rules that a key has: its start, its end and its being alive are vouched for (T2), and whoever sees it gone logs that first (W7).

## The design

A field with a deadline has two more [rows](rows.md): one by its name, and one in the order of deadlines. The head says how many there are, and the first and last deadline.
There is no new effect, so replicas, catch-up and digests needed no change. None of the options below that lost was built.

| Question | Option | Verdict |
|---|---|---|
| When are overdue fields deleted? | All of them, whenever the key is touched | One place in the code. But every request would ask about the earliest deadline, and on a busy section that one is nearly always in doubt. |
| | Never by a request: reads skip them | Time can go back, and a seat that was seen free would be held again. |
| | **Those that the command names, or all if it reads the whole hash** | Kept. |
| Does the key exist? | Delete the overdue fields and see | `EXISTS` and `SET NX` could have to delete millions. |
| | **If every field expires, ask about the last deadline** | Kept. Such a hash also goes in constant time. |
| How does the search find a hash on disk? | Keep such heads in memory | A restart would have to read every block. |
| | A second deadline in each entry of a run | A new format for all runs. |
| | **The entry's deadline is the earlier of the key's and its fields'** | Kept. The key's own moves into the head's value. |
| How does the search delete? | As for keys, skipping those with a staged change | A busy hash always has one. |
| | **A transaction over the staged state, 256 fields at a time** | Kept. |
| How does `restore` send deadlines? | As parts of their own | Two round trips for each small hash. |
| | **Beside a part's elements** | Kept. One that has passed is stored, and ends in the usual way, since deleting the field could empty an unfinished hash. |

## What went wrong

- The key's own expiry first went at the end of a head's value in a run. But a merge reads the collection's start from there. The test that compares fields with keys failed in its 70th step.
- `COPY` gave deadlines through a function that took its key for a hash, and so failed for every other collection. The comparison with Valkey found it.

## Limits

- Such a hash is never packed, so a cart of three expiring items takes nine rows.
- If every field of a hash over 256 KiB expires while a `restore` resends its last part, the run fails with `CONFLICT` and must be run again.
- No test puts a field's end in doubt: the simulator sends no hashes. Fields go through the same `Moment::is_after` as keys.
