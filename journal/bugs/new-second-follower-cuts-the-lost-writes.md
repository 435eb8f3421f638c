# A second follower cut the list of lost writes

Rank 1. Fixed.

After a takeover, two followers ran in one folder. The file had 46,900 of 100,000 lost sales, and the old site then dropped them all.

**Found by** an independent tester, a model.

**Cause.** Both wrote a draft of the same name. The first renamed the second's, which was half written.

**Fix.** Each has a draft of its own. One that finds that the other has begun to follow starts over, where it had exited. Every other file that is replaced in this way has a lock, or belongs to a command that is run once.

**Test.** `a_shared_file_gets_no_half_draft_of_a_rival`, in `crates/durable`.

**Cost.** A follower that is killed as it lists leaves its draft.
