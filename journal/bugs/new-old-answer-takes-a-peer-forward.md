# An old answer took a peer's right clock forward

Rank 1. Fixed. It came with `time_passed`, and was in no release.

**Found by** a tester, a model, on real nodes.

**How it showed.** Node 0 leapt 30 ms and was corrected. Node 2 leapt 1.5 s, answered once, and died. Node 0 then leapt 1.5 s.
Node 1, which was always right, went 1.3 s forward, and so did its `XADD` ids.

**Cause.** After the small leap, node 0 took node 1 to be behind, and kept its question. That case stayed open for 3.5 s, though node 1 no longer seemed behind.
Node 2's old answer and node 0's new leap then passed for a majority.

**Fix.** A case ends as soon as the peer's latest answer is not behind this node's clock. A new case goes only by answers to later questions, as a node's dispute about its own clock does.

**Left alone.** A case about a peer that is ahead stays open as before. It is decided by what most clocks showed after the peer's question, and can only take that peer back.

**Cost.** None known.

**Test.** `an_old_answer_and_a_later_leap_take_no_right_peer_forward`.
