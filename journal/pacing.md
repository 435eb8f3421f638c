# Sending at once, or pacing

On separate 2-core machines the servers were about 80% busy at 200,000 writes/s and at 700,000
alike. The data thread turned as fast as it could, and every turn sent small packets to all its peers
and clients. [earlier-scale](earlier-scale.md) has the method. `7bf842a` sends at once, everywhere.

## A fixed least time between turns

Eight servers, plain writes, one run a cell. Each row is one cluster. Cells are p50 / p99 in ms, and
mean CPU.

| Load, and its own pace | At once | 1.5 ms | 3 ms | 6 ms |
|---|---|---|---|---|
| 200,000/s, 2 ms | 14 / 42, 79% | 11 / 33, 69% | 14 / 24, 54% | 24 / 37, 46% |
| 700,000/s, 0.4 ms | 37 / 131, 82% | 29 / 126, 77% | 26 / 125, 72% | 33 / 98, 69% |
| 700,000/s, 2 ms | 30 / 134, 82% | 26 / 76, 79% | 25 / 103, 74% | 31 / 63, 65% |
| 700,000/s, 4 ms | 22 / 63, 81% | 24 / 90, 77% | 24 / 42, 71% | 33 / 49, 63% |
| Flat out, writes/s | 888,000 | 901,000 | 955,000 | 745,000 |

Then alternately, three times each. The runs on separate machines include a rebalance.

| | At once | 3 ms |
|---|---|---|
| Separate, plain 700,000/s: p99 (ms) | 103, 190, 230 | 177, 170, 160 |
| Separate, on-sale 250,000/s: p99 | 130, 93, 120 | 70, 82, 102 |
| Separate, on-sale 300,000/s: p99 | 111, 162, 126 | 128, 106, 120 |
| Separate: mean CPU | 80 to 82% | 66 to 75% |
| One shared machine, plain 300,000/s: p50 | 2.3, 2.5, 1.8 | 12.3, 12.2, 11.8 |
| The same: p99 | 13, 22, 6 | 24, 23, 16 |

Pacing saves CPU and usually shortens the tail where packets are dear, and costs 10 ms where they are
cheap. So a node pauses that long only while it takes over 5,000 requests a second and most of its links have a
least round trip of 0.5 ms or more. It never pauses with work left over.

At 48 servers and 4.8 million writes/s, a fixed 6 ms gave a p99 of 70 ms at 57% CPU, against 1,057 ms
at 80% with the default of the time, which was probably not pausing (see below). So the interval
doubles from 20 distant peers on. That threshold is a guess between the sizes that we compared.

## Among near peers

The table above had put us off pacing on one machine, but it tried only 3 ms. A later profile there showed
data threads 75% busy at 100,000 writes/s, mostly in waking each other. One run a cell, on-sale:

| Least time between turns | None | 0.15 ms | 0.3 ms | 0.4 ms | 0.5 ms | 0.7 ms |
|---|---|---|---|---|---|---|
| 700,000/s: p50 / p99 (ms) | 3.2 / 9.0 | 3.2 / 8.0 | 3.6 / 8.5 | | 4.1 / 6.7 | |
| The machine's CPU | 60% | 55% | 48% | | 43% | |
| 1,400,000/s for 18 s: p50 / p99 | 11 / 104 | | | 7.1 / 25 | | 7.5 / 17 |

So a node with near peers pauses 5 µs for each request a millisecond, up to 0.75 ms. That costs about
1 ms of the median at 700,000 writes/s. A fixed pause would have slowed a few clients that each wait for
their reply; this one is negligible until there are hundreds of them.

## What failed

- **Timing the links' pings** (`d3dbacf`). We took the round trip for 2 ms or more, and used the
  nearest peer's in whole milliseconds. The kernel showed 0.6 to 1.1 ms, and at 48 servers CPU use
  showed no sign of pacing: one quick answer was enough to turn it off. `9c75767` asks the kernel.
- **Pacing does not help a rebalance.** With `d3dbacf`, six runs had a p99 of 78 to 199 ms, against
  83 to 120 at once. We guessed that the pauses slowed the handover's chain of messages, and
  suspended them after each new map. That gave 121 to 274 ms against 55 to 283 without, and was dropped.
- **Fewer or more moves at a time.** With 4 a node, p99 was 94 to 324 ms; with 64, it was 58 to 285.
  Neither clearly beat 16.
- **The first run at 48 servers** had a p99 of about 170 ms at 3 million writes/s. Twelve load threads
  each sent to every server every 4 ms. Six threads every 6 ms, on other machines, had 60 ms.

A long round trip is only a sign of dear packets. On a fast network between distant zones, pacing
would add latency under load and save little. We had no such network to try.

## The chaos check at 48 servers

The first run failed: the four nodes that lost power never came back, so the history could not be
checked. Our set-up had copied their config files without syncing them, and the power loss emptied
those. With the files synced, the same faults, seed and load passed.
