# Two of five copies that were cut off took turns as active

Rank 2. Fixed.

**Found by** a tester, a model. Nodes 0 and 1 lost their links to the other three, while the leader still heard them. They replaced each other every 3 s, and served nothing.

**Cause.** The election after a cut left out only the last active. Its partner had the longest log of the rest.

**Fix.** That election leaves out every copy that reaches no majority, if the other answers are enough by F4.

**Test.** `two_of_five_copies_that_are_cut_off_do_not_keep_winning`, in `crates/cluster/tests/cluster/elections.rs`.
