# A flat-out sale has errors with no fault

Rank 2. Open.

**Found by** [the timing of the fixes after 0.8.0](../cost-of-the-fixes-after-0.8.0.md): `TRYAGAIN` in two runs of three, and 8,192 requests on lost connections in one.

**Repeated** at a third of the size, once for each build, on a crowded machine:

```sh
scripts/sale BINARY --cores 4 --partitions 512 --memory-limit '680 MiB' --sold-seats 1000000 \
    --rest 1 --rate 0 --hold-seconds 300..600 --faults none --duration 60
```

| Build | Thousand writes/s | `TRYAGAIN` | On lost connections | Slow verdicts |
|---|---|---|---|---|
| 0.8.0 | 120 | 249 | 0 | 0 |
| `b84861e8` | 114 | 16,426 | 16,384 | 2 |
| With [the changes to admission](../overload.md) | 116 | 28,997 | 0 | 1 |

**Cause.** The busiest node's checkpoints fall behind, to a debt of about 190%. It is called slow for that, and loses all its actives for 7 s. All of the second row's errors came in the two seconds of those verdicts, and most of the third's in that of its own.

The nodes closed no connection. `bench` itself drops its connections to a node that has been silent for 200 ms and serves no slot, since it takes that for a dead machine.

**Not known:** whether the verdict is likelier than in 0.8.0, which reached the same debt without one. Only the later builds refused writes that waited for memory. Nothing points to the three commits that were suspected.

It has no test of its own. The cure is a verdict that moves no more than the other nodes can carry.
