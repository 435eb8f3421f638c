# Y29: in mid-upgrade, a new rule locks a user out of the old nodes

Rank 3. Gone with its trigger.

**Found by** a tester (a model). A node of 0.8.0 accepted `-bulkget`, which 0.7.0 cannot read, so the nodes of 0.7.0 shut that user out.

**Cause.** `User::new_rule` listed the rules that 0.7.0 lacks, and missed five commands.

**Fix.** No node of 0.7.0 is admitted any more, and this release adds no rule that 0.8.0 lacks. So that list is deleted. The tester's script needs a mixed cluster with 0.7.0, and can no longer set itself up.

**Test.** `the_last_release_is_admitted_until_every_member_is_upgraded_and_no_older_one_ever`, in `crates/control/src/tests/versions.rs`.
