# Two drops at once could destroy a backup on some S3 servers

Rank 1. Fixed.

On a server that ignores conditional writes, two `--drop-older-than` at once both succeeded, and left a backup that could not be restored.

**Found by** a developer, a model, as a lead. Another reproduced it on a stand-in for such a server. With conditional writes, as on Amazon's and SeaweedFS, one drop fails, and nothing was lost.

**Cause.** The later drop deleted the earlier one's parts. The earlier one then wrote its `base`, which names them, over the other's.

**Fix.** A drop lists the place after it has written its parts, so at least one of two sees the other's. If it does, it tries a write that should be refused, and gives up if
that succeeds. Reading `base` again before replacing it would only narrow the race.

**Cost.** One more listing. On such a server the parts of a killed drop stop later ones, until the operator deletes them. The error names them.

**Tests.** `two_drops_at_once_damage_nothing_without_conditional_writes` in `tests/backup/bucket.rs`. The test with SeaweedFS runs four drops at once.
