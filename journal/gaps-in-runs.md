# Any number of bad sectors in a run

Two adjacent bad sectors, one with a run's index and one with keys, cost a whole copy: 0 of 600 seats were left on a real node.
The parity gives back one sector, and an index was built again only from sound keys. A run of 0.6.0 has no parity, so there one sector was enough.
The same was true of the two sectors at a run's end, which hold its footer and the duplicate of that.

## Lost index

| Option | Verdict |
|---|---|
| More parity | It moves the case to three sectors. |
| Index the sound blocks, and leave the rest out | An older run would answer for the lost keys, with an old value or one that was deleted. It is now a mutation. |
| A copy of every run's index in the manifest | On paper: 10 runs of 1,024 partitions at 2 KiB are 20 MB in every manifest. |
| **Index the sound blocks, and make each stretch between them one bad block, a gap** | Kept. |

A record's checksum covers its file and offset, so a scan finds the next sound block byte by byte. Only the stretch of the lost index block is read. The old way wrote the whole run again in memory, once for each of two formats, and is deleted.

A gap is an index line of no length and with no filter. It begins just after the last sound entry, and ends at the next. Nothing can read it, so lookups, scans, merges and `mend` treat it as the bad block that they already knew. Four things needed care:

- **Ranks.** A rank is a difference of two sums over the index. With the head and the row in sound blocks, it would have silently left out the gap's rows. So a lookup of any part of a collection that reaches into a gap meets the gap.
- **Separators.** Our first version cut a separator short against the line before it, when that block was bad. Keys of the bad block would then have been sought in the sound one, and taken for absent. We saw that in reading, before a test did.
- **When the run counts as damaged.** Only after the log has been replayed. Before that, every change would count as applied without its block, and `mend` would drop keys that the log has replaced whole.
- **A fault that passes.** `mend` opens the run again first, and asks for a restart if it now reads more.

## Lost footer and entries

The entries around the newest run say where the copy stands: its promise, history and uncommitted changes. They cannot be worked out from the keys.

| Option, weighed on paper | Verdict |
|---|---|
| Guess the footer from its neighbours, and make up a history | The copy would count as damaged and lose its whole log. A later start that can read the real entries would not fit what was logged after the guess. |
| Drop the newest run | Older values show through, and the only run is the whole copy. |
| Add them to the manifest's own frame | 0.7.0 would take that manifest for lost. And a larger frame is a larger target, whose loss costs every partition. |
| **An outline of each run, in a frame of its own in the manifest's file** | Kept. 0.7.0 skips the frame, so the folder's format stays. The first start gives old runs theirs. |

A store of 60 KB then ran out of space in `a_full_disk_whose_files_are_shared_gets_its_space_back`. A manifest that has no room for its outlines now goes without.

## Gaps alone were not enough

With its filter gone, a gap must be taken to hold **every** key in its range, older runs' keys included: nothing says which of them it replaced.
We thought that acceptable until a real node had two sectors spoilt in each of its files. One small run became one gap, from the first key to the last, and `mend` gave up 600 of 600 seats, none of which was in that run.

The smaller a run is, the wider are its gaps, and the smaller is its index. So the outlines also hold the indexes of the smallest runs, up to 512 KiB in all, which is about 200,000 keys. Such a run gets no gap, and loses only its own keys.

We had expected to delete the parity and the duplicate. Both stay. The parity makes one bad sector beside an index cost no key at all, and is all that a layer without a run has. The duplicate serves where there is no outline.

## Layers without a run

Two bad sectors there cost the whole copy. We took such layers for rare, until a test failed in half of its runs because an empty partition came first in the file.

| The seat store has one when | It holds | Two bad sectors now cost |
|---|---|---|
| A copy has committed nothing at a round | Its promise, in two sectors with the parity | Nothing. It is in the outlines, since all later sales build on it. |
| A copy is busy, has failed or is receiving a snapshot through a round, or has fallen back | Log that was carried above its runs | That layer and what follows. The runs stay. |
| The same at its first round, or it is from before format 3 | All of the copy so far | The copy, since no layer came before |

An application whose images are no runs has only such layers. A bad delta now leaves it the images before that.

| Option | Verdict |
|---|---|
| **Keep the layers beneath, and treat the rest as a lost stretch of the log** | Kept. The copy is marked damaged. The old manifest is set aside with all its files, so a fault that passes costs nothing. That mechanism was there for the log. |
| Also keep the bad layer's records up to the damage | The manifest would need a second length, since the parity is found by the first. Not built. |
| Skip the bad layer, and go on | Later changes do not fit without it. |

The simulator's copies have no standing, so it takes no fallback, but for [one altered search](checks-of-0.8.0.md#new-seeds-of-the-data-simulator). The tests are in `bad_layers.rs`, with a power cut before each change that the damaged start makes.

## What is left

- A gap costs the older keys in its range too, unless another copy supplies them. That is about the share of the partition that the gap has of its run.
  On a node with many partitions, some small runs' indexes do not fit in the manifest. No rule can do better without another copy of the index.
- Without an outline, a bad footer or entry with a bad duplicate still costs the copy. There is none at the first start on an older folder, for a run that has just arrived from a peer, on a disk with no room for it, or for entries of over 2 KiB.
- Two bad sectors in a layer without a run cost the records that they touch, as in the log. A forced election [keeps the rest](bugs/k01-080-damage-costs-later-writes.md).

### None of that is lost in silence

In each case the partition refuses, and keeps its files, until an operator adds `--accept-data-loss`. To check that, we started one real node with the only copy of 2 partitions 196 times, each after a reboot.
Before each start we spoilt up to four stretches of its runs, manifest or log: 2 to 4 sectors at an index, a footer, a file's start or anywhere, or a whole file. In about 60% the outlines were gone too.

| About 580 keys, overwritten and deleted over five rounds | Starts |
|---|---|
| All were right | 71 |
| Some were right, and the rest refused | 23 |
| All were refused | 102 |
| Any was wrong or missing | 0 |

The last 160 kB of that log held other keys. Harm to the very end of the only log looks like a torn write, and is [the limit](bad-blocks.md#why-they-cannot-be-kept).

### Why the first two are limits

Take two runs that differ only in one write: in the first, a seat was released and sold again. Then spoil every sector that knows of it.

| That write was in | What knew of it | So no rule can vouch for |
|---|---|---|
| A block of a run | The block, and each copy of its filter | Any older key in the block's range |
| The entries around a run, where acknowledged changes wait until they are known to be committed | Each copy of those entries | Any key of the partition |

What is left is the same in both runs, and the older run names a buyer who is right in only one. A further copy of the index or the entries moves the case to further sectors.

The third is no limit. The writes after the damage [are now kept](bugs/k01-080-damage-costs-later-writes.md), though the copy then holds a state that never was.

## Tests

`bad_sectors_cost_only_the_keys_between_their_neighbours` spoils up to seven stretches in each of three runs, with zeros, noise or `EIO`, and half of them at an index, a footer or a run's start.
Each key must be right, or be refused and lie between the sound neighbours of a bad block. After `mend` it must be right or gone, and right if a sound copy is there. CI runs 200 seeds, and 3,000 passed once, before outlines had indexes.

Three tests of copies that count as empty now remove the outlines first, since such a copy otherwise opens. Each has a twin with outlines.
