# Short stalls, seconds apart, made a returning node pass its memory limit

Rank 2. Fixed.

Two to four disk stalls of 2.8 s, 3 s apart, made a node take a copy that it had declined. It then refused writes, with the disk well again.

**Found by** a tester (a model), in 4 runs of 4, who broke [the fix for very late disks](new-late-disk-stops-declined-partition.md). No release had it.

**Cause.** A needed offer added one to the count every 256 ms, and another took one off only every second. With that fix we had lengthened the pause between our test's stalls from 1.3 s to 13 s, which hid this.

**Fix.** Two offers in a row that are not needed clear the count.

**Cost.** Beside a disk whose syncs take 2.5 s, the first write came after 6.6 s in five runs, and after 21.8 s in a sixth on a busier machine, which fails that tester's script.

**Test.** `a_copy_without_room_stays_behind_through_stalls_that_pass_but_not_one_that_lasts` in `crates/replication/tests/scenarios/offers.rs` has its 1.3 s again, and fails without the fix.
