# What eviction, rounds and merges cost with real holds

With holds of minutes hardly a key is replaced before its round. So each write puts six entries into runs, over its three copies, and evicts and merges them all.
Figures are from builds without LTO, on a crowded machine whose cores are about half as quick as a quiet one's. Each node had one core, and took a fifth or a quarter of [the sale](fingerprints.md#measured).

| Share of all CPU, at 80 to 100 s | Before | After |
|---|---|---|
| Eviction: fetching items | 3.5% | 0.7% |
| Rounds: asking the filters below a new run | 1.1% | 0.7% |
| Rounds, in all | 14% | 11% |

These are two runs at different rates, so only the first row is certain. Side by side, rounds took 5.8 and 5.6 µs a write, and in another pair 4.6 and 4.6. The table stage took 20 and 19, and 14 and 13.

## Each change

| Change | Its own gain |
|---|---|
| **Eviction reads each item once.** A table is asked for the cheap level first, after each merge and every 10 s. Being asked for the dearer level then began a new pass, although nothing had become evictable. It read every unwritten item. A second pass now also leaves out what the first has seen. | About 1 µs a write here |
| The items of a page are prefetched in a loop with no other branch. | In a small C program, 41 ns an item for 80. With huge pages, 22 for 24. |
| The filters below a run are asked without branching. | About 2% of a round |
| While memory is short, a round's files have a 32nd of the limit, and no longer 16 MiB. Each costs a manifest, and a plan of merges. | Nothing under 512 MiB, so it was not timed here. At 2 GiB it publishes a quarter as often. |
| The keys of a list of deadlines are prefetched. | They took 5% of a merge. Not timed afterwards. |

## What failed

**Copying an image's small items into one buffer**, so that the sort's four passes and the writer would not fetch each again. Prefetches of items were a third of the thread, and we expected a fifth less in all.
The time only moved into `memmove`, since the buffer is as cold as the items. The commit is "Copy an image's small items before sorting them", and the next but three takes it out.

## Not built

| Option | Why not |
|---|---|
| A replica keeps its changes in a list, and sorts them into a run with no hash table | That is [folding](folding.md). Applying, evicting and gathering are now about 9% of all CPU on replicas, and a fold would still cost 3%. For those 1.5 µs a new active must first apply half a round, which [lost 0.24 to 0.85 s](warm-replicas.md) in each kill. |
| The active sends its runs to its replicas | It saves two thirds of the rounds, and more than doubles the bytes on the links. A replica must still apply, to take over. |
| Merge twelve runs at a time | By arithmetic it saves 30% of the merges, and each further run costs 0.2 µs in filters. The pace of merges already lets stacks reach 10 to 14 runs, and then takes them all. |
| A slot says whether its item is written | Rounds and eviction would read no other item. A slot has no bit to spare. |

## What stands in the way

An entry costs a round about 0.5 µs on a quiet machine, and no part has over a quarter of that: the kernel's new pages, fetching the item, sorting, encoding, the filters, and the list of deadlines. A merge is as flat, at about two thirds of that.

## Merges give way for longer

Upkeep gave way to a queue of requests for 4 s. A merge costs a write about ten times what one more run does, so merges now do for 45 s, which is about six runs.
Two clusters with nodes of one core took 80,000 writes/s through a kill, a return and a drain, side by side, once.

| | 4 s | 45 s |
|---|---|---|
| The overloaded node in the drain: its merges' share of the core | 10% | 2% |
| Its writes/s | 16,300 | 20,300 |
| Lost seconds in the kill, the return and the drain | 1.5, 0.8, 10 | 0.1, 0.5, 12 |

Both were overloaded by the drain, so **the gain in lost seconds is not shown.**
