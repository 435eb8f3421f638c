# Y7, second part: observers' frames are outside a node's budget

Rank 2. Fixed.

**Found by** a tester (a model). Each of up to 256 observers could begin a frame of 17 MiB and never finish it. The node kept what had come, and nothing counted it. It takes the observer's key, and no tool of ours sends such a frame.

**Cause.** An observer's link has a member's limit on a frame, though an observer sends only acknowledgements and requests.

**Fix.** All observers' unfinished frames share 16 MiB. Past that, the link with the most is ended. A low limit for each would be simpler, but a follower of 0.8.0 asks for all partitions in one frame, with their histories.

**Cost.** Followers whose requests take over 16 MiB at one moment connect again.

**Tests.** `an_observer_cannot_have_its_host_wait_for_a_frame_of_17_mib` and `observers_share_one_bound_for_unfinished_frames_and_the_longest_gives_way`, in `crates/replication/tests/scenarios/observers.rs`.
