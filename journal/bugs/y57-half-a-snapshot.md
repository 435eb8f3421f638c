# Backups, listings and `tail` of a standby showed half a snapshot

Rank 1. Fixed.

A standby took a partition whole. A "complete" backup then lacked 337,137 of 400,000 sales, `DBSIZE` fell to nothing, and `tail` deleted every seat and set it again.

**Found by** an independent tester, a model.

**Cause.** Only single reads asked whether the partition was in the midst of a parcel. Observers got each of its steps as an ordinary change.

**Fix.** Listings pass the same gate as reads. A consumer delivers nothing of a partition from the moment that it sees the parcel's key. Once that key is gone it asks again from its position, and gets the net result as a snapshot. Backups and `tail` both read through it.

Holding the steps back in the consumer would take unbounded memory, and still print the deletions. Refusing at the node would need a new hook in the replication core, and would not cover nodes of 0.8.0.

**Test.** `a_partition_with_no_place_is_not_read_listed_or_promoted` and `tail_gives_a_parcel_as_one_snapshot`.

**Cost.** A consumer decodes each change once more, and gets such a partition a second or more late. Backups that 0.8.0 made of a standby keep their bad moments.
