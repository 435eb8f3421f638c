# A restore of another version leaves a key, and does not say why it failed

Rank 3. Fixed.

With 0.3.0 on one side and 0.4.0 on the other, `restore` and `import` left the marker `braidstream:unfinished-restore`, and failed with a syntax error.
The `restore` of 0.2.0 wrote every key, without the fences that [keep a stalled run harmless](k15-stalled-restore-wakes.md).

**Found by** an independent tester of the operator's tools (a model).

**Cause.** `BULKSET` had changed, and nothing compared versions. A run sets its marker before its first `BULKSET`.

**Fix.** Both commands compare their version with each answering node's before they write, and name a node that differs. The nodes check too: a run's first request reads the marker with `BULKFENCE`,
which now carries the program's version. That of 0.3.0 carries none, and gets an error that names the node's. The `restore` of 0.2.0 starts with a `SET` of the marker, which gets the same error.

**Limit.** The `import` of 0.2.0 has no marker and writes as an application does, so no node can refuse it. Nor is a `restore` of 0.2.0 refused that goes on from its own earlier marker.
A later tester (a model) confirmed the first, in 3 of 3 runs: that `import` writes every key and succeeds, with no fence against late writes. The changelog had said that it wrote nothing, and now says not to run it.

**Cost.** No restore or import while a running node has another version, even one whose bulk commands are the same. Each `SET` compares its key with the marker's name, which was not measured.

**Tests.** `the_first_request_of_another_release_is_refused` in `seats/tests/commands/bulk.rs`, and `a_node_of_another_release_is_named_and_one_that_is_down_is_passed_over` in `seats/src/bulk/run.rs`.
