# A flat-out sale has errors with no fault

Rank 2. Partly fixed.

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

**A second cause** showed once [the verdict and the checkpoints' priority](../overload.md) were fixed. One node stayed at its limit for 14 s, with almost nothing unwritten, and its shard was busy though it took no write.
Eviction goes by stages, and no table begins one until all have finished the last. Each new run sends its table back to the first. A node that is short of memory began a round as soon as the last had ended, so it never reached the actives' holds.

**Fix.** From 13/16 of the limit on, each table evicts all its unused keys in one pass, in its turn. And no round begins for a few unwritten changes while cheap evictions are left.
The table is from before [eviction also got more turns](new-overload-starves-the-checkpoints.md), and the sale has not run with both.

| That sale, in single runs | Thousand writes/s | Refused for memory | `TRYAGAIN` | The longest gap |
|---|---|---|---|---|
| Before, for 60 and 45 s | 72, 93 | 28,793 and 17,952 | 244,634 and 170,171 | 17 s in the second |
| After | 120 | 0 | 25,042 | 2.2 s |

**What is left.** One request in 300 still gets `TRYAGAIN`. By arithmetic, the load's 32,768 requests gather at the busiest node, whose one core needs over 1.5 s for them while it hurries its checkpoints. That rests on CPU time, and has no test.

**Cost.** Near the limit an active can lose holds from memory while replicas still have some.

**Tests.** `when_memory_is_short_an_actives_holds_go_however_often_new_runs_come` and `eviction_hurries_as_memory_fills_and_no_round_begins_while_it_can_make_room`.
