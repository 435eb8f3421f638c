# A narrowed uplink is named late under large writes

Rank 2. Fixed by [weights](../weights.md), which replaced these rules and their tests. The rest describes 0.5.0.

If a node's uplink narrows to about half of what an even load of large writes needs, it may take 10 to 20 s or more to be called slow, where 0.3.0 took under 5 s. Meanwhile nearly half of its writes get `TRYAGAIN`. Drain it.

**Found by** an independent tester, a model. 64 clients each wrote 128 kB a second, and one node's line went down to 3 MB/s of the 5.4 that it needed. It was not named within 5 s in 6 runs of 6, and twice not within 20 s.
At 2 MB/s, or with values of 16 kB, it was named in time.

**Likely cause.** `narrow_uplink` asks whether two peers sent more in their latest samples. A sample holds about two such writes, so one peer's is often below the narrow node's, and the wait starts again.
That fits both controls, and the model shows it. It was not traced on real nodes. In 0.3.0 the pings waited behind the bulk, and showed the line at once.

**Why it is open.** No fix was tried. Comparing totals over a second is the next thing to try, but each earlier change to this rule [called a healthy node slow](new-overload-on-equal-lines-called-slow.md) or [missed a narrow line](new-retries-hide-a-narrow-uplink.md), and no tester was left to try it.

The tester also saw `status` call the queue's age a round trip. It now says that the network "kept messages waiting".

**Test.** `a_narrow_uplink_is_named_though_its_peers_send_in_lumps`, in `crates/cluster/tests/cluster/slow_nodes.rs`, is expected to fail.
