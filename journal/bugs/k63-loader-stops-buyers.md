# A bulk loader stops buyers in other partitions

Rank 2. Fixed.

A client that wrote faster than the links or disks carry, or that sent many values of megabytes, made other partitions' writes wait for seconds and fail.

**Found by** independent testers (models). Beside 48 loading connections on links of 60 MB/s, 185 of buyers' 235 writes failed. Beside 8 MB values, a partition
went 5.5 s without a write.

**Causes.**

1. Admission looked only at the node's own journal. Records that no peer had taken counted for nothing, so seconds of them piled up.
2. A stream's turn on a link was 64 KiB or one record, whichever was more, and up to 8 MiB more were queued in the network.

**Fix.** [Paced links](../paced-links.md) let a small write pass all of that. The [write budget](../write-pace.md) follows what the node commits, and the heavy
connections wait for it in turn. The links alone were enough for buyers beside 8 MB values, but 144 of the job's own 292 writes were then `AMBIGUOUS`, and 30 succeeded.

The testers' loads, on a release build with three nodes on 4 shared cores, one run each:

| Load | Buyers | The loader |
|---|---|---|
| 100 KB values, links of 60 MB/s | No error in 911 writes | 139 MB/s of 180 |
| 100 KB values, disks of 125 MB/s | No error in 207 writes | 89 MB/s |
| 8 MB values, lines of 1 Gbit/s | No error, longest gap 0.18 s | 163 values stored, 205 `TRYAGAIN`, none `AMBIGUOUS` |

**Cost.** A loader that offers over a second's worth gets `TRYAGAIN`. Where the disks are the limit, buyers share their queue, which took about 0.2 s a write above, and takes [longer on slower disks](new-pace-collapses-on-slow-commits.md).
A write to a partition that the loader also uses waits for the loader's earlier records there. A value that needs over a second on the line can still be `AMBIGUOUS`.

**Tests.** `a_loader_that_outruns_the_links_delays_only_itself` in `tests/sick_nodes/slow_lines.rs`, on real nodes, fails on 0.3.0.
`a_small_write_does_not_wait_for_every_other_partitions_large_one` is no longer expected to fail. The test of admission moved from the replicator to
`crates/node/src/admission/write_budget`, where the fix is.
