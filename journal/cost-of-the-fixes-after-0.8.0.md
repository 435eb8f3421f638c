# What the fixes after 0.8.0 cost

The on-sale shows no change in speed beyond the noise. But when overloaded, the fixed version gave errors in two runs of three, and 0.8.0 in none.

## Method

0.8.0 (`5add08da`) and `f5b1248c` ran in turns, three times each, with no warm-up, on an otherwise idle virtual machine with 32 AMD EPYC cores. Later commits were not timed. It took about 11 core-hours, with the builds.

Four nodes had 12 cores, 2 GiB each, their files in memory, and no TLS. The load was 0.8.0's for both. Each sale had a fresh cluster, and a `RATE` of 0 (flat out) or 280000:

```sh
scripts/sale BINARY --hold-seconds 300..600 --faults none --duration 60 \
    --sold-seats 3000000 --rest 2 --rate RATE
```

A third cluster took `braidstream bench --workload plain`, and then `mostly-reads`, flat out for 4 s with 6 threads. Each went directly, and then through one gateway with 4 cores of its own and `--cluster-address`.
`mostly-reads` stands in for plain `GET`, since its answers are checked: 90% of its requests are reads or refused holds.

## Figures

A cell has the three runs in order. The ratio is of the medians.

| | 0.8.0 | With the fixes | Ratio |
|---|---|---|---|
| Flat out: thousand writes/s | 422, 390, 376 | 367, 412, 417 | 1.06 |
| Flat out: p99, ms | 545, 561, 660 | 684, 508, 473 | 0.91 |
| Flat out: CPU a write, µs | 24.5, 26.5, 27.6 | 27.1, 25.2, 24.5 | 0.95 |
| Flat out: refusals that say to try again | 0, 0, 0 | **760, 113**, 0 | |
| Flat out: requests that lost their connection | 0, 0, 0 | **8,192**, 0, 0 | |
| Flat out: time that the host withheld, % | 0.0, 0.0, 0.7 | 1.4, 0.1, 0.3 | |
| At 280,000: p99, ms | 7.2, 8.2, 13.3 | 10.8, 8.5, 7.8 | 1.04 |
| At 280,000: seconds with a p99 within 20 ms, of 60 | 59, 60, 58 | 59, 59, 60 | |
| At 280,000: CPU a write, µs | 36.4, 33.3, 33.8 | 34.6, 34.4, 34.6 | 1.02 |
| At 280,000: time that the host withheld, % | 0.0, 0.0, 1.3 | 0.8, 0.2, 0.0 | |
| `SET`, directly: thousand a second | 2,127, 1,641, 2,001 | 2,092, 1,866, 1,916 | 0.96 |
| `SET`, through the gateway | 1,244, 1,133, 1,263 | 1,241, 1,014, 1,229 | 0.99 |
| Mostly reads, directly: thousand answers/s | 3,126, 2,286, 2,994 | 2,827, 2,296, 2,722 | 0.91 |
| Mostly reads, through the gateway | 1,562, 1,528, 1,517 | 1,618, 1,461, 1,471 | 0.96 |

No answer was wrong. The sales read back 1% of their keys and the short runs 5%, and none was lost. Only the flat-out sales had errors. Every run at 280,000 held its rate, with no lost seconds.

## What they show

- **Within the noise:** every median lies in 0.8.0's range, but two. The flat-out p99 is lower, and mostly reads through the gateway are 4% slower. The two versions' ranges overlap in both. 0.8.0's own flat-out rate spans 12%, so a cost of a few percent would not show.
- **Direct reads may be slower.** Their median fell by 9%, but 0.8.0's own runs span 28%, and runs of 4 s settle nothing. The port now does more for each request, for stops and for the users' rules. That is a guess from the diff, with no profile.
- **The errors were [traced later](bugs/new-flat-out-sale-has-errors.md).** No fault was injected. The worse run had the busiest host, and fell to 101,000 writes/s for 6 s. Three runs cannot tell a regression from chance. Look first at the changes to the dates of unread input (`12cb5e5f`), to a chain's refusals (`62d8bb9b`), and to what waits at a replica (`e2b215aa`).
- **The rate at a p99 of 20 ms was not found.** For 60 s, it lies above 280,000 for both versions. These sales end before the slowest buyers decide, at 120 s, so they read few blocks: 0.025 a write at 280,000, and 0.09 to 0.10 flat out. A longer sale holds less.
