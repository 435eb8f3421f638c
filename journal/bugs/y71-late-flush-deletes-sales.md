# Y71: a finished `flush` deleted later sales

Rank 1, fixed. A tester, a model, found it.

**How it showed.** The client ports were out of reach for 14 s. The command sent its steps again, and succeeded. TCP delivered the first ones 12 s later, and 76 of 5,000 new sales were gone.

**Cause.** A step deleted whatever it found.

**Fix.** [Each step names its partition's seqno at the flush's start](../flush-fence.md), and the cluster's history, and leaves newer keys.
The other senders on that pipeline were read again: `BULKSET`, `BULKFENCE` and `DELIFEQ` are conditional, and `export` only reads. Loads of libraries were not: see [Y72](y72-stalled-tools-undo-writes.md).

**Tests.** `a_stalled_flush_deletes_no_later_write`, and `tests/import/flush.rs`.

**Cost.** `BULKFLUSH` has two more words, so 0.8.0's `flush` is refused, and the new one needs every node upgraded. A key that is written during a flush stays.
