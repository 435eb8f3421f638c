# A slow but steady reader is closed while memory for replies is short

Rank 3. Open.

While clients leave over 192 MiB of large replies unread and another waits for that memory, a client that reads a large reply at under about 300 kB/s can lose its connection.

**Found by** a tester (a model), who broke [the fix for clients that never read](new-unread-replies-block-large-ones.md). Of 48 clients that each read 8 MB at 100 to 200 kB/s, 16 to 25 were closed, in 5 runs of 5.
None was at 300 kB/s, or with 30 readers.

**Cause,** by reading. The node sees only what its socket takes. The reader's kernel opens a full window in steps of about 100 kB, so a slow reader looks stopped for over 0.5 s.

**Why the earlier fix stays.** The memory is bounded, so somebody must lose. Such a reader holds its 8 MB for a minute. Without the fix the clients that read promptly are refused in its place, which is worse,
and a longer wait than 0.5 s would use up the 1.5 s that they have.

**Test.** `a_client_that_reads_slowly_is_not_closed_when_another_needs_the_memory` in `tests/isolation/unread_replies.rs` is expected to fail.
