# Sealed hosts never learned that they were replaced

Rank 2, fixed. Found by a tester (a model): `recover` on the old hosts was not refused, and fenced the real cluster.

**Cause.** No meeting changed a fenced node, and a seal is a fence that names no successor.

**Fix.** A fence that names none takes the first that it meets, by the same rule as a member. `recover` then demands that it be named.

**Cost.** None. Sealed hosts that no new node reaches still cannot know.

**Test.** `sealed_hosts_learn_of_their_successor_and_then_refuse_to_replace_it_unnamed`.
