# The figures of 0.6.0

[performance.md](../docs/performance.md) and [traffic.md](../docs/traffic.md) list every run. This entry holds them against the targets. A model made the measurements.

## Method

Each set had a fresh 32-core virtual machine, on which 0.5.0 (`7b301d6`) and the new build took three turns. The new build sent all the load.
The harness is `trial/run` of `caf7f865`, and `trial/clients.rs` there sends the single reads and transactions.

| Set | Build | What | Seconds that the cores waited for their host: 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| 1 | `ff51c59e` | The on-sale flat out, at 400,000, on 24 cores, and through faults on 32 | 6, 21, 9 | 12, 22, 26 |
| 2 | `caf7f865` | All that the manual marks † | 635, 208, 99 | 829, 17, 26 |

A turn used 2,200 to 3,200 s of CPU. So set 2's first pair says little, and its other two favour 0.6.0. Set 1 ran the manual's commands. Set 2 was:

```sh
TMPDIR=/dev/shm trial/run PROGRAM 262 'costs:--rate 700000 --duration 25 --idle 3' \
  flat:{plain,hot-partitions,counter,large-values,mostly-reads,lua} 'flat:crowd:--connections 2400' flat:many-connections clients \
  'compare:--server-cores 8 --workload idle --rates 20 --duration 6 --warmup 1' \
  'compare:--server-cores 8 --timeline --rates 400000 --duration 24' 'costs:--tls --duration 6' nodes:{8,48,96} \
  'compare:--workload jump --rates 700000 --duration 5' 'disk:--workload long-holds --rate 300000 --duration 15'
```
