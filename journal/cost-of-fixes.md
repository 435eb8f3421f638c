# What the fixes since 0.6.0 cost

0.6.0 (`b7778e03`) and `9fc396ad` ran in turns, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.

| | 0.6.0 | With the fixes |
|---|---|---|
| On-sale: p99, ms | 16.2, 7.0, 7.0 | 7.5, 7.7, 7.0 |
| On-sale: CPU a write, µs | 31.2, 29.8, 29.8 | 29.7, 29.8, 29.7 |
| 12 nodes: one client's median `GET`, ms | 0.45, 0.47, 0.45 | 0.48, 0.49, 0.49 |
| 12 nodes: 32 clients, thousand `GET`s a second | 40.7, 37.8, 38.1 | 37.8, 38.5, 37.5 |
| 48 nodes: one client's median `GET`, ms | 0.51, 0.58, 0.57 | 0.98, 1.08, 1.10 |
| 48 nodes: 32 clients, thousand `GET`s a second | 27.9, 30.8, 28.6 | 13.2, 12.9, 13.2 |

The on-sale is `scripts/costs --dir /dev/shm --rate 700000`. Every run held that rate with no error. The machine's host was busier during 0.6.0's first.
The `GET`s came from one Python process, with no pipelining: 500 on one connection, and then 3 s on 32. That client may be the limit on 12 nodes.

So the on-sale on 8 nodes shows no clear change. On 48 nodes, [going by most clocks](bugs/x18-five-clocks-outvote-seven.md) doubles a request's time. 0.5.0 was not timed.

## With the fixes of outages

0.6.0 and `22faeac6`, less its last fix to `mend`, ran in the same way. Later fixes were not timed. Flat out is the on-sale with no `--rate`. The faults are `--rate 700000 --faults --duration 20`: a rebalance and a kill.

| | 0.6.0 | With the fixes |
|---|---|---|
| On-sale: p99, ms | 9.9, 6.2, 6.2 | 6.1, 6.2, 6.4 |
| On-sale: CPU a write, µs | 31.6, 29.7, 29.8 | 29.7, 29.8, 29.8 |
| Flat out: thousand writes a second | 1,292, 1,449, 1,315 | 1,287, 1,211, 1,447 |
| Flat out: p99, ms | 131, 121, 140 | 158, 166, 131 |
| Through faults: p99, ms | 12.8, 13.0, 11.0 | 16.1, 22.8, 18.6 |
| Through faults: requests that lost their connection | 864, 865, 743 | 946, 1,313, 863 |

The steady on-sale is unchanged. Through faults its p99 was higher in every run, by about half; we did not trace that to a fix. All of this data fits in memory.

## With parity, counts and the new order of a shard's work

0.6.0 and `24fd7ef4` ran in the same way, but the host was crowded. In each run of 60 s the virtual cores waited for 370 to 480 s with 0.6.0, and for 170 to 410 s with the fixes.

| | 0.6.0 | With the fixes |
|---|---|---|
| On-sale: p99, ms | 360, 979, 80 | 232, 20, 132 |
| Flat out: thousand writes a second | 890, 998, 814 | 650, 1,130, 1,195 |
| Flat out: CPU a write, µs | 17.5, 16.4, 16.9 | 17.7, 17.3, 17.1 |
| Through faults: p99, ms | 1,344, 56, 174 | 373, 469, 31 |
| Through faults: disk, MiB | 5,902, 6,933, 6,815 | 7,204, 7,034, 8,241 |

That noise hides any change in rates and delays. No run had an error but the connections that the kill ended. Data larger than memory, which the counts cost most, was not timed.

`7180ad78`, which adds little to that code, then ran on a quiet host:

| | 0.6.0 | With the fixes |
|---|---|---|
| On-sale: p99, ms | 8.5, 5.9, 5.9 | 6.5, 6.1, 6.0 |
| Flat out: thousand writes a second | 1,270, 1,399, 1,416 | 1,473, 1,386, 1,472 |
| Through faults: p99, ms | 15.0, 10.2, 10.2 | 23.7, 22.5, 21.1 |

## The release

0.6.0 and `02238e62`, in the same way. The first run of each was the worst, and we do not know why.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| On-sale: p99, ms | 12.7, 5.7, 5.7 | 34.0, 6.0, 6.1 |
| On-sale: CPU a write, µs | 31.7, 29.5, 29.7 | 30.2, 29.9, 29.8 |
| Flat out: thousand writes a second | 1,199, 1,394, 1,455 | 1,310, 1,416, 1,554 |
| Through faults: p99, ms | 58.6, 9.2, 10.2 | 35.8, 16.9, 12.9 |

The steady on-sale shows no clear change. Through faults, the median p99 was higher in all three quiet comparisons, by half to twice. Data larger than memory was not timed.

`e1b68988`, which adds three small fixes, of which [one was undone](bugs/new-read-overtaken-by-its-write.md), ran on a busy host:

| | 0.6.0 | With them |
|---|---|---|
| On-sale: p99, ms | 184.3, 30.3, 23.7 | 76.3, 23.3, 37.4 |
| On-sale: CPU a write, µs | 20.6, 22.8, 24.0 | 21.2, 24.9, 23.9 |
| Through faults: p99, ms | 218.1, 70.7, 71.7 | 128.0, 85.5, 133.1 |
