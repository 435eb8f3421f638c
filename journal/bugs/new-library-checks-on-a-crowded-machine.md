# Two checks of phpredis failed on a crowded machine

Bugs of the tests. The node's answers were right in both.

**Found by** CI, in three runs of five.

**A paused node still voted.** `check_refusals` sent `SIGSTOP` to three nodes, and at once demanded that the fourth refuse. It gave the true value.
A signal is taken by one thread, and the others run on until that one gets a core. The Rust tests already waited for that. Now `Nodes.pause` and `bullmq-reconnect.js` do too.

**The call after an endless script threw.** A script may use 50 ms of CPU. On a starved node that takes over 1.5 s, so it is answered while it still runs, and its partition refuses requests until it ends.
We pinned a node's shards to one core, beside busy loops:

| Busy loops | The script's answer came after | The next call got |
|---|---|---|
| 0 | 0.17 s | `NOSCRIPT` |
| 10 | 0.73 s | `NOSCRIPT` |
| 30 | 1.5 s | `TRYAGAIN`, at which phpredis throws |

CI began this check at the same moment as 34 clusters. Its logs do not show which refusal came, so this is the only cause that we could reproduce, and not a proof.

**Fix.** `answers.py` gets eight cores of its own, like every test that fails if a healthy node is starved. Its calls and their order are the original ones.

**Wrong guesses.** That the node closes the connection after a refused `WATCH`: it does not, and 6,000 calls after one were all answered. On that guess, a8dc6654 and 82cbdcbd moved the calls, which hid the failure.
