# A lone old node outranked the real cluster, which stopped

Rank 1. Fixed.

A given-up machine was forced off the network, restarted, and given the word that it asked for. When the network returned, the real cluster stopped for good.

**Found by** a tester of [the first fix](k47-two-clusters.md), a model.

**Cause.** Sides were ranked first by their era, and [the operator's word](../operators-word.md) starts a new one. Counting only real takeovers would be wrong too: each one leaves a side smaller.

**Fix.** A side's rank is that of the takeover with which it parted from the other: more survivors win, and then the lower ids. Nothing later changes it. A node that stops now
says that its folder may hold writes that the cluster lacks, and the manual has the way back.

**What remains.** No rule can know which side an operator meant to keep. [A later rule](../which-side-stops.md) first asks which side clients have written to.

**Test.** `the_operators_word_to_a_lone_old_node_does_not_make_it_outrank_the_cluster` in `tests/identity/lost_site.rs`. The test of two sides now also follows the way back.
