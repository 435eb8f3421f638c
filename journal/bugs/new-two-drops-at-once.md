# Two drops at once could destroy a backup on some S3 servers

Rank 1. Fixed.

On a server that ignores conditional writes, two `--drop-older-than` at once both succeeded, and left a backup that could not be restored.

**Found by** a developer, a model, as a lead. Another reproduced it on a stand-in for such a server. With conditional writes, as on Amazon's and SeaweedFS, one drop fails, and nothing was lost.

**Cause.** The later drop deleted the earlier one's parts. The earlier one then wrote its `base`, which names them, over the other's.

**Fix.** [A drop is refused on such a server](new-two-followers-on-slow-s3.md), and that entry names the test. The test with SeaweedFS runs four drops at once.

**A first fix, which that made needless.** A drop lists the place after it has written its parts, so at least one of two sees the other's. If it does, it tries a write that should be refused, and gives up if
that succeeds. Reading `base` again before replacing it would only narrow the race.
