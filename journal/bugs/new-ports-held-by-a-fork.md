# A launcher found its own ports in use

Rank 3. Fixed.

A test that let go of a block of ports and claimed it again could be told that it was in use. No node was affected.

**Found by** CI, where `copies_of_one_node_or_of_a_majority_wait_while_the_originals_run` failed once.

**Cause.** A block is held by a listening socket. A child that another thread is starting has a copy of every socket from its `fork` to its `exec`, so closing one does not always free its port.

**Fix.** The socket is shut down before it is closed, which ends the listening for every copy. Three test rigs that let go of a block and retried until they had one now keep it reserved.

**Test.** `ports_are_free_once_dropped_though_another_thread_is_starting_a_process` in `testing/local/tests/launcher.rs` gives the same error within half a second without the fix.
