# Replicas that fold

## The problem

Every on-sale write was applied three times, and two of those tables are read only after a failover. In a profile of three nodes, applying and its scheduling took about 16% of the CPU,
clearing new pages 5%, and checkpoints 4 to 9%. Most of it is wasted: a key is written about four times before a checkpoint keeps one version.

## The design

[memory.md](../docs/memory.md#busy-replicas) has the rules. A replica appends its changes to chunks, and its items stay as they were. An image lays each key's last effect over the unwritten items.
Once that run is published, the table drops the chunks and all its items, and is what a restart would have made it. The run is an ordinary one, so no format changed, and a power cut in a fold is one in a round.

These options were weighed on paper, and not built:

| Option | Why not |
|---|---|
| Defer always | A quiet cluster would gain nothing, and pay with cold replicas, estimated sizes and slower failovers. |
| Leave the bytes in the replicator's log | It saves a copy. But a stale read would have to ask the link thread, and each append would touch a new page. |
| Defer, and apply in large groups | The replica stays warm. But it still allocates, grows and is sorted from hash order. [Groups of 200 ms](one-pace.md#a-fixed-pace) saved 4%. |
| Fold edits too | A new expiry needs the old value, and a row needs its collection's head. That is a second implementation of applying, with reads, on the checkpoint thread. |
| Give a hot partition an early checkpoint | It needs rounds of one partition, and short rounds cost disk. A hot table applies in full groups already, so it just stops deferring. |
| Keep the items that a fold did not change | Finding them is one lookup for each folded key, which is half of applying it. |
