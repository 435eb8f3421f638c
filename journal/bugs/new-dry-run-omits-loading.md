# The dry run left out partitions whose survivor was still loading

Rank 1. Fixed.

After a power cut that two nodes did not survive, `force-election` listed one partition as safe, and said nothing of eight whose last copy was still
loading. The real run, a little later, freed 127 of 1,000 sold seats.

**Found by** an independent tester of the operator's tools, a model.

**Cause.** The plan skips a partition whose live copies have not all answered, since it may yet elect by itself. Nothing counted those.

**Fix.** The plan counts them. The command waits 5 s for them, and then refuses and says why, in both its forms. A partition whose answers already
decide its election does not count.

**Cost.** Nothing can be forced until every survivor has loaded, or has been stopped.

**What remains.** The dry run and the real run are two commands. If another node dies between them, the second lists and accepts that loss too.

**Test.** `a_dry_run_counts_the_partitions_that_it_cannot_judge_yet` in `crates/cluster/tests/cluster/elections.rs` covers the count. The command's
refusal was checked with the tester's script only.
