# Paced links

A link sent whatever its credit allowed, so up to 8 MiB and one record of 16 MiB stood between a ping or a buyer's write and the peer. Credit protects the
receiver's memory, and says nothing of the line. This caused [K63](bugs/k63-loader-stops-buyers.md), [K64](bugs/k64-hot-tag-moves-actives.md) and
[a refill that never ended](bugs/new-refill-never-ends.md).

## What was built

- **Small writes first.** A stream with up to 4 KiB to send goes at once, and has an eighth of the link's credit to itself. Past a burst's worth in a round trip,
  small writes count as bulk, since they too can fill a line.
- **Bursts.** Everything else leaves in bursts between two pings (`crates/replication/src/pacer.rs`). The time between the answers is the burst's time on the line,
  whatever the distance. A burst is sized to take 8 ms, and at most two are queued. Snapshots get a quarter while live bulk waits too.
- **Fragments.** A part of over half a burst, or 256 KiB, is cut. A link has one record and one chunk in pieces at a time, which bounds the receiver's memory. Large records
  thus go one after another, and do not all end late. A peer asks for fragments with a message that older ones skip, so the protocol's version is unchanged.

| Option | Why not |
|---|---|
| Turns by bytes alone | A loader has a thousand busy streams, and the queue in the network stays. |
| A window from the shortest round trip, as in LEDBAT | A peer that turns 50 ms late, or a busy machine, looks like a queue, and the window collapses. Measuring the distance again needs all links drained at once. |
| Pausing bulk to take a clean round trip | It mends the verdict, and leaves buyers in the queue. |
| The kernel's own figures | A proxy or a tunnel hides the line from them. |

## What went wrong on the way

- **A link that came up behind a queue kept it.** Bursts first took a whole shortest round trip, for distant peers' sake. One link's first ping waited 82 ms behind another's
  burst, and its own bursts then kept that figure true. A link now pings before it has data, and takes half.
- **Fragments had no acknowledgement to take their credit along**, so a snapshot moved 512 KiB for each heartbeat. The simulator found it in seed 207.
- **A busy machine shrank the bursts** until ordinary writes waited for them. Any late closing ping had counted as a slow line. Now only a burst that left at once counts in full.
  With 8 nodes flat out on 4 cores, the first version carried 185,000 to 216,000 writes/s, against 213,000 to 268,000 with no pacing.

## Cost

- One link to a distant peer uses at most half of its line for bulk. If a peer turns late after its link came up, bulk gets 8 ms of the line in each round trip until it reconnects.
- A link starts with bursts of 64 KiB, and doubles them with each round trip.
- A large record is copied once more on each side.
- An observer that does not answer pings, as the protocol has always asked, now gets no more than one burst.

On-sale load, flat out, on 8 nodes that shared 4 cores with the load and with builds. Release builds took turns, with `scripts/costs --dir /dev/shm --duration 5`.
The last row also has the write budget and its [pace](write-pace.md). The runs vary more than the builds do, and none had an error.

| Build | Thousand writes/s | p99 (ms) |
|---|---|---|
| `9a762b6` | 201, 238, 209 | 399, 406, 385 |
| 0.3.0 | 288, 235, 170 | 155, 201, 161 |
| With paced links | 274, 222, 227 | 121, 197, 173 |
