# The first runs of the other workloads

[earlier-figures.md](earlier-figures.md) has the later, longer runs. Before those there were three passes, each on a fresh 32-core
virtual machine that ran nothing else, though its host did. Runs lasted 6 s (17 s for mass expiry), and the
two systems took turns. A run is written `thousands a second: p50/p99` in ms. "Wait" is the seconds that
the 32 virtual CPUs together waited for the host during that row's 80 to 140 s.

## First pass: a coarse search

At `dc63a91`. Valkey had 64 connections a node, and 512 for `many-connections`, as Braidstream did there.

| Workload | Braidstream | Valkey | Wait |
|---|---|---|---|
| `hot-partitions` | 900: 11/356, 540: 2.9/317, 320: 2.2/5.4 | 200: 15/56, 120: 10/22, 70: 8.7/16 | 32 |
| `counter` | 1,000: 1.8/2.6, 1,500: 6.0/93, 1,250: 1.9/2.8 | 600: 602/778, 360: 24/63, 220: 6.3/12 | 0 |
| `many-connections` | 200: 3.2/31, 120: 7.1/30, 70: 2.9/33 | 70: 14/28, 40: 12/29, 20: 8.5/14 | 93 |
| `large-values` | 1,200: 22/91, 720: 5.4/11, 960: 8.2/17 | 400: 15/24, 240: 10/17, 320: 11/18 | 16 |
| `mass-expiry` | 900: 7.5/39, 540: 4.8/16 | 180: 13/201, 110: 12/180 | 49 |
| `jump` | 900: 8.4/20.4, 540: 3.3/11, 720: 5.4/25 | 200: 12/20.9, 120: 11/18, 160: 15/32 | 30 |
| `lua` | 700: 6.5/37, 420: 4.3/10, 560: 3.7/32 | 150: 16/37, 90: 12/20.2, 50: 12/19 | 47 |
| `mostly-reads` | 2,000: 6.0/16, 3,000: 4.4/17, 4,500: 14/162 | 1,000: 5.4/28, 600: 3.8/12, 800: 4.6/17 | 54 |

## Second pass: the deciding rates

At `f5652e4`. Braidstream kept its rate after a run within 20 ms, and dropped a fifth after a miss. Valkey
had 32 connections a node (512 for `many-connections`), which was not clearly better or worse than 64.
Valkey's runs were not repeated at one rate, and its figures in the summary come from both passes.

| Workload | Braidstream | Valkey | Wait |
|---|---|---|---|
| `hot-partitions` | 450: 2.9/375, 360: 2.4/37, 290: 2.3/7.4, 2.3/7.0 | 140: 11/27, 100: 10/20.2 | 3 |
| `counter` | 1,250: 1.9/17, 1.9/9.0, 1.9/4.8, 2.0/3.0 | 300: 8.1/31, 210: 4.7/7.9 | 0 |
| `many-connections` | 200: 2.7/56, 160: 2.4/28, 130: 2.2/26, 100: 2.3/56 | 50: 12/20.2, 40: 9.7/16 | 20 |
| `large-values` | 900: 8.0/18.6, 7.0/14.5, 7.2/19.7, 7.4/16.4 | 420: 16/43, 290: 13/21 | 12 |
| `mass-expiry` | 540: 3.9/15, 4.7/19, 4.6/14 | 50: 9.6/153 | 51 |
| `jump` | 600: 4.0/19, 4.9/15, 4.0/17, 3.9/18 | 200: 14/33, 140: 12/19.97 | 21 |
| `lua` | 480: 3.9/14, 3.7/18, 4.8/13, 5.5/13 | 140: 13/27, 100: 12/88 | 36 |
| `mostly-reads` | 3,000: 7.0/24, 2,400: 3.5/14, 3.1/15, 3.0/13 | 1,200: 6.0/27, 840: 5.3/20.1 | 27 |

Meeting the bound over a run does not mean meeting it in every second. In `jump`, the first loaded second
had a p99 of 14 to 20 ms. In `mass-expiry`, the worst second of each run had 31 to 38 ms.

## Third pass: costs

At `f5652e4`, without Valkey, mostly with `scripts/costs`. The host was at its busiest. The first four rows
shared waits of 216, 135 and 101 s in rounds of 50 to 60 s, so their latencies say little. The next five
shared 201, 22 and 14 s. The last figure of a cell is the nodes' CPU a write, in µs.

| Case | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| On-sale | 699: 7.3/19, 25.9 | 700: 15/28, 20.5 | 699: 9.7/28, 23.3 |
| With a stuck `tail` | 701: 18/38, 21.3 | 700: 17/32, 20.1 | 701: 16/34, 21.1 |
| With TLS | 699: 11/30, 23.5 | 701: 4.9/28, 25.7 | 700: 5.1/24, 25.9 |
| With `tail --output` | 702: 34/99, 19.5 | 699: 6.0/53, 24.8 | 699: 6.8/48, 24.7 |
| Flat out, TLS | 977: 31/57, 16.2 | 1,286: 21/73, 15.4 | 1,294: 21/77, 15.7 |
| Flat out | 1,043: 29/53, 15.4 | 1,291: 22/64, 15.2 | 1,333: 19/96, 15.0 |
| Offered twice that | 1,419: 733/shed, 14.4 | 1,687: 803/shed, 13.5 | 1,789: 819/shed, 13.1 |
| `idle` | 1.42/1.95 | 1.29/1.81 | 1.20/2.03 |
| `many-connections` | 80: 5.7/18, 123 | 80: 2.3/22, 158 | 80: 2.4/32, 155 |
| `hot-partitions` | 290: 5.1/10, 32 | | |
| Idle CPU, quietest and busiest node | 1.3%, 2.2% | 1.0%, 2.2% | 1.0%, 2.0% |

At a fixed rate, the noise in CPU a write hides the cost of TLS, so the summary uses the flat-out runs.
I expected flat out to be the peak. It is not: its 32,768 requests in flight hold it back.

## Likely causes

None of these was confirmed with a profile, and the first two [proved wrong](slow-requests.md).

- **`many-connections`.** The slow tail does not depend on the rate, and shows in nearly every second while
  p50 stays low. That suggests that some connections or threads wait their turn, not a lack of capacity.
  Here a node has one client thread for 512 connections, and the load makes two system calls a request.
  Valkey's p99 is under twice its p50 with the same load, so the load alone does not explain it.
- **`hot-partitions`.** The stalls came on a quiet host too, and recur over several seconds. A few tables
  grow very large, so the suspects are steps whose cost follows one table's size: growth, and checkpoints.
- **Idle CPU.** The busiest node is probably the Raft leader. Over 4 s, the clock's step is 0.25%.
- **A stuck `tail`.** p99 was higher with it in all three rounds, by 4 to 19 ms. The nodes touch about
  0.7 GiB more memory for it, and first touches are slow here. The host's noise may explain it too.
