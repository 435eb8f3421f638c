# Two followers and a drop destroyed a backup on some S3 servers

Rank 1. Fixed.

On a server that ignores conditional writes, two `backup --follow` both went on in one place. After a drop, nothing could be restored: "its base does not go with its head".

**Found by** an auditor of [the admitted risks](../admitted-risks.md), a model, on a stand-in for such a server. The manual said only that neither would stop.
With conditional writes, or with one follower, the same steps left a sound backup.

**Cause.** Each follower wrote its own line of segments, and its own `head` over the other's. The drop folded the line whose `head` it happened to read, and deleted both.
The other follower's next `head` then named files that were gone.

**Fix.** [A drop is refused on such a server](new-two-followers-on-slow-s3.md), and that entry names the test.

**A first fix, which failed with slow writes and is gone.** Before its second write of `head`, a run tries one that should be refused. If the server takes it, the run from then on reads `head` before each write, and stops
unless that is what it wrote last. So two lines part only at their newest segments, which a drop does not reach.

Refusing such servers would have been simpler, but it stops backups that work today.
