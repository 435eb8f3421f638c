# A pipeline's read is refused while the write behind it succeeds

Rank 1. Open. The fix and the tests below are in `ec323120`, which we undid.

It passed the simulators and one run of the tester's script. But it gives reads `AMBIGUOUS`, which `chaos` rejects (`testing/chaos/src/record/keys.rs`).
That check must first learn to allow it only ahead of a write in doubt, and we had no time to write that and have it read.

`INCR k; GET k; INCR k` was answered `n, MOVED, n+1`. Libraries resend only the read, which then sees the later write. With redis-py, `LRANGE` gave `[]` and the `DEL` behind it gave 1.

**Found by** a tester of the clients (a model), who paused nodes for 1.2 s.

**Cause.** A deposed active gave up its unconfirmed reads at once, with `MOVED`. It went on waiting for its logged writes, which the new active could commit.

**The fix that we tried.** In `Node::fate`, an unconfirmed read, or a write that changed nothing, shares the fate of its connection's last logged write behind it in that partition. If that write commits in the read's epoch, the read is proven and answered. If its outcome is unknown, the read gets `AMBIGUOUS`. Other reads get the same replies as before.

**Cost.** Such a read waits for the write, within the usual 2 s, and so do the partition's replies that are queued between the two.

**Test.** The simulator's history check fails if a request ran and got `MOVED`, and a write behind it succeeded. `the_fixed_seeds_keep_every_promise_and_reach_every_kind_of_event` runs it.

**What it left open.** A read can get `TRYAGAIN` while the write behind it is not logged yet, and that write can run once the partition recovers. `no_write_passes_a_read_that_is_told_to_try_again` shows it, and is expected to fail. A request that is refused before it runs does not stop those behind it either. The node cannot see those writes when it answers, so a fix belongs in the port, which sees all of a connection's requests. None was tried.
