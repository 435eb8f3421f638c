# Two followers and a drop still destroyed a backup where S3 was slow

Rank 1. Fixed.

On a server without conditional writes whose writes took 0.6 s or more, two followers both went on, and a drop then left nothing to restore.

**Found by** a tester, a model, who tried to break [the first fix](new-two-followers.md), on a stand-in for such a server. It showed in 5 of 9 runs.

**Cause.** A follower read `head` before each write, to see whether it was still its own. With slow writes its commits queued, so each read came just after its own write
had landed, and the rival's landed during the next.

**Fix.** A drop is refused on such a server, before it changes anything. It finds out with a scratch file, and two writes of it that should be refused.
Only a drop deletes files, and without one every `head` names files that exist. So the read before each write is gone, and so is [the search for a rival drop](new-two-drops-at-once.md).

Two followers then keep two lines of segments with the same numbers, and `head` is now of one, now of the other. An interrupted restore knew its aim only by those numbers,
so its second run could have taken the other line. The same went for a copy of a backup that had grown apart. The restore's marker now names the run that wrote its last segment.

| Option | Why not |
|---|---|
| Wait a random time before the read, or have the drop watch `head` | It makes the race rarer. A write can still land at any later time. |
| Refuse such servers altogether | Their users would have no backup, and backups and restores are safe there. |

**Cost.** On such a server a backup only grows: the operator starts a new place and deletes the old one. Two followers there both go on, as in 0.3.0. Every drop on S3 makes four
more requests, and one that is killed among them leaves a file of 5 bytes.

**Later, such servers were refused altogether.** Two runs there both printed a moment as complete, and one of those could then not be restored. No order of plain reads and
writes prevents that, since a rival's `head` can land at any later time. So every claim of `head` or `base` now starts with the probe. That costs each run three
requests, and those servers' users must back up to a folder and copy it. What they have stored can still be restored.

**Tests.** `a_server_that_ignores_conditional_writes_can_only_be_read` in `tests/backup/bucket.rs`, and `an_interrupted_restore_can_be_run_again…` in
`tests/backup/refusals.rs`. The test with SeaweedFS shows that drops work there, and that one of two followers stops.
