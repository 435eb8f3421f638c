# A node stopped itself while it received a large snapshot

Rank 1. Fixed.

A node that was being refilled stopped with `"log-N" was modified while the node was running`, at every start, so it was never refilled.

**Found by** independent testers (models): a 640 MiB partition over a 50 MB/s link stopped the node five times in 27 s. Plain large writes did it too.

**Cause.** The folder keeps an inventory of its files, to notice another program's changes. Every open replaced the file's entry. A
checkpoint beneath an arriving snapshot reads the log up to the segment that is being written. The log thread kept the old entry, so its next
write did not match the new one. No simulator saw it, since they all use a disk in memory, which has no inventory.

**Fix.** `Disk::open_to_read` opens a file read-only, and leaves the inventory alone. All five readers use it. That also ends the opposite
fault, in which an open forgave a foreign change made just before it. Sharing one entry between reader and writer was the other option,
but a reader that closes its file could then stamp the entry in the middle of a write. The fix costs nothing.

**Tests.** `a_checkpoint_beneath_an_arriving_snapshot_is_no_foreign_change` and `reading_a_file_hides_no_foreign_change`, in
`crates/log/tests/store/folder.rs`, on a real folder. Both fail if readers use the old open. In the testers' two cases on real nodes, the node
is now refilled in 20 s with no stop, and none stops in 200 s of large writes.
