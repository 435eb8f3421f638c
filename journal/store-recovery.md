# Telling a torn log from a damaged one

**Problem.** A torn last write must be dropped quietly. Any other loss must mark the copies, or a
node would vote with a log that has a hole. The mark must survive a second crash, and entries that
repair a copy must replay although the bad stretch is still in the log before them.

These choices were reasoned and then tested on the fake disk. The alternatives were not built.

| Question | Choice | Rejected |
|---|---|---|
| Is a bad frame torn? | One frame is in flight at a time, so only the last can be | Several in flight: a good frame after a bad one would prove nothing |
| Can a torn frame come back? | Each start opens a new segment, and the manifest records where the log ended | Truncating: it destroys evidence and gives up the segment's allocated blocks |
| Is the newest segment missing? | A segment is written only once its successor exists | Naming each segment in the manifest: rotation would wait for the checkpoint thread |
| How is damage remembered? | The manifest lists, per partition, the stretches of log to skip | Resetting all copies: one bad block would cost a full refill. Writing images at once: a slow start |
| Is a frame in a reused segment stale? | A tag from the segment's number and a random salt | The number alone: a client could store a value that looks like a future frame |

`fsync(2)` says that syncing a file does not sync its folder entry, and that `fdatasync` does cover
a change of size. `open(2)` says that `O_DIRECT` alone gives no durability. So the fake disk keeps or
drops each unsynced create, rename and remove on its own, and each unsynced 16 bytes. A killed
process leaves data that can be read and is not yet durable, so loading syncs the folder and the
last segment before it returns.

## Do the tests notice?

We removed 16 safeguards one at a time: nine syncs, the wait for the log before publishing an
image, the tag check, the recorded end of a run, two checks of the tail, the record of lost
stretches, and the early publishing of damage. The tests caught 15. The last matters only when the
two newest segments are missing and loading is interrupted; it now has its own test, which fails
without it.
