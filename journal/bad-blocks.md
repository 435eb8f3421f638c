# Mending a copy with bad blocks

A failed active could pass on only what did not touch its bad block. If the others needed more, the way on was to give up the whole copy: [X7](bugs/x07-bad-block-costs-the-partition.md).

`braidstream mend` has the active read all its runs, and send itself a whole snapshot without the bad blocks. That goes through the intake and the journal like any run from a peer,
so a crash leaves the old copy or the new one. The snapshot takes the next seqno and moves the purge point there. Every other copy is then behind, and needs all of it.
So a copy that still has the lost keys gives them up too, and all copies stay equal. No format and no message between nodes has changed.

| Option | Verdict |
|---|---|
| Serve the other keys, and refuse the block's | Every command, scan and snapshot would need an answer for a key that cannot be read. |
| Log a deletion of the block's keys | Their names are in the block. A deletion of its range would take sound keys of other runs, and needs a new kind of change. |
| Only leave the block out | An older run's value would show through, and a collection would lose some of its rows. |
| Fetch the same block from a peer | Copies write their runs at different times, so no two have the same blocks. |
| Fetch over the links, with no operator | It needs new messages and a state machine in the core, for two bad disks at once. |
| **A snapshot to itself, with an excerpt that the command carries** | Kept. |

## Which keys go

A key is *touched* if the bad run's filter admits it, and the index puts its head or some of its rows in the bad block. It is kept all the same if a newer run replaces it whole.
Memory counts as such a run only if no change has lacked a block. A touched key is taken from the excerpt, or else dropped with all its rows and older versions.
The filter admits one absent key in 65,000, so such a key in the named range can go too.

An excerpt is the range as another copy has it at its commit point. It is used only if:

- both logs have the same epoch at that seqno, so they are the same up to there;
- that seqno is not before the block's newest change, or its run's purge point;
- no touched key has a later change here. With `--accept-data-loss`, it is used all the same, and only such keys go. The newest excerpt is tried first.

A copy without runs gives an excerpt of its memory.

## Why they cannot be kept

Take two runs in which a seat was sold to different buyers, and the one sector that says to whom is then zeroed. If no other copy has the sale, every byte that is left is the same in both.
So no rule gives the right buyer in both. Parity is one more copy: it moves the case to one more sector.

## What is left

- The active commits its own log before it mends, since a snapshot holds only committed state, and it may have no majority. It serves nothing until a majority has the result.
  If it dies first and the others elect without it, its copy has diverged, and stays out of step until its folder is emptied. `an_active_that_dies_while_it_mends_rejoins` is expected to fail.
- If the bad block itself has a change that the other copy lacks, all its keys go. Only the block said which key that change was to, so any of the other copy's values could be an old one.
- An excerpt that is refused for a newer key takes about 10 s, since the failed snapshot is noticed only when it has stalled.
- An excerpt is held in memory, and may have 24 MiB. A larger collection, or the wide range of a small run's block, cannot be fetched. `mend` says so, and gives nothing up unless it is told to.
  `a_copy_supplies_a_hash_of_25_mib` is expected to fail.
- Until 0.9.0 a collection was fetched only whole. It is now [fetched by rows](bugs/k02-080-mend-takes-collections-whole.md), unless its head is lost.
- A start builds a bad index block again from the run's data. The footer and the entries around the run have a duplicate, unless 0.6.0 wrote them.
  One sector that holds both keys and their index is [worked out from the run's parity](bugs/new-sector-with-keys-and-index.md). More bad sectors leave [gaps](gaps-in-runs.md).
