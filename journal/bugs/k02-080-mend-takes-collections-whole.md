# K2: `mend` fetched a collection only whole

Rank 2, after several faults. Fixed. A known issue of 0.8.0, found by a developer, a model.

**How it showed.** Two copies with different bad blocks in one hash could not mend each other, and no copy could supply a collection of over 24 MiB. The operator had to give up keys that still existed.

**Cause.** A bad block's range was a range of keys, each with all of its rows. An excerpt was one message, in memory, from one copy that had no bad block there.

**Fix.**

- A block that starts among a collection's rows names only those rows.
- An excerpt comes in pages of 4 MiB, and waits in a file. The partition has stopped, so each page is read from a new snapshot, and must have the same seqno.
- A copy supplies what it can, and names its own bad blocks. Each row comes from the first copy that has the key's present version, and no bad block there. The active's own rows count too.
- A copy that has lost a head supplies the rows, if no older run has that key.

| For rows without a head | Verdict |
|---|---|
| Keep those whose seqno is not before the start that another copy's head names | Our first plan. A copy that takes a snapshot raises that start, so live rows would be dropped in silence. |
| **Only if no older run has the key** | Built. Otherwise nothing says whether the lost head began the collection anew, so older rows may be dead ones. |

We first had a collection's rows doubted wherever one of the copy's bad blocks spanned them. The random test found a hash that a peer had whole, and that was given up. A page now lists the keys that its copy really doubts.

**What is left.** A collection is given up if no copy has some row of it, or its head. It is also given up if only a copy that has lost the head has some row, and that copy has the key in an older run too.

**Formats.** `mend` needs the same release at the command and at the nodes that it asks. It gives up no key while an earlier release runs on another copy.

**Tests.** `two_copies_mend_each_other_within_one_hash`, `a_copy_supplies_a_hash_of_25_mib`, and `a_collection_is_put_together_from_copies_that_each_lack_some_of_it`.
