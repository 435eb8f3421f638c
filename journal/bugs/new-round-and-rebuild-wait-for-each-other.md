# A round and a failed copy's snapshot waited for each other

Rank 2. Fixed. No release had this form of it.

**Found by** the simulator, in seed 2265. One partition stayed degraded. It was not shown on real nodes.

**Cause.** A node whose memory is nearly full holds snapshots until a round of checkpoints has ended. That round [waited for a failed copy's image](new-round-waits-for-an-abandoned-image.md), which has since been fixed too. By the code, a round also waits for a failed copy whose entries cannot be read back from the log, and only a snapshot mends that.

**Fix.** A node with a failed copy holds no snapshots. Exempting only that copy would not do, since its offer can be postponed behind another's.

**Cost.** Such a node takes snapshots in with less memory to spare.

**Test.** None of its own: that seed now passes without it.
