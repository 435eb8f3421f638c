# A copy stayed proven though it had lost a write that it had loaded

Fixed in `7bf94fc9`. A model did this work.

Simulator seed 17,664 failed on `6ac41a26`. A process died between a write and its sync. The next one loaded that write, and could have acknowledged it with no sync of its own,
so the [boot record's mark](restarts-on-the-same-boot.md) did not cover it. The disk then went back to the mark, and the third process kept its proofs.

The mark is now saved after each whole load. That change alone made the seed pass.

**Test.** `a_folder_from_before_a_process_that_synced_nothing_is_not_believed`, in `tests/identity/restarts.rs`, fails without it.
