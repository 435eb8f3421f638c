# `import` and `restore` failed while one node was cut off

Rank 2. Fixed.

A node had lost its peers, the operator could still reach it, and the others served. Both commands failed for as long as that lasted, `import` sometimes after writing every key. `status` counted 85 partitions out of step, of 64. Nothing was lost.

**Found by** an independent tester of the operator's tools, a model. A search for the same mistake found the third cause.

**Cause.** The commands took a cut-off node at its word.

- The count of keys asked every node that claimed an active, even by an old map. `status` summed the same claims.
- `import` asked the first node that was up for the time.
- The writer asked the last node with the newest map for the slots. A node that has lost only its links has that map, and refuses.

**Fix.** The count asks only nodes that have the newest map, and their actives must still add up to every partition. The time and the slots come from a node that is in touch with the others.
`status` counts no more for a node than the actives that the map gives it. If the last count fails, `import` says what to do.

**Cost.** None.

**Test.** The five in `tests/import/cut_off.rs` fail without the fix.
