# Y7, second part: observers' frames are outside a node's budget

Rank 2. Open: it belongs with the work on overload.

**Found by** a tester (a model). Each of up to 256 observers can begin a frame of 17 MiB and never finish it. The node keeps what has come, and no budget counts it. It takes the observer's key, and no tool of ours sends such a frame.

**Cause.** An observer's link has a member's limit on a frame, though an observer sends only acknowledgements and requests.

**Test,** expected to fail: `an_observer_cannot_have_its_host_wait_for_a_frame_of_17_mib`, in `crates/replication/tests/scenarios/observers.rs`.
