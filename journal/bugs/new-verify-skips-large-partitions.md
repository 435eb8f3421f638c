# `verify` gave up on copies that took long to digest

Rank 3. Fixed.

**Found by** a model, from reading. It was then shown on a real node whose digest took 25 s, since `strace` delayed its reads.

**Cause.** A round waited 1 to 16 s for its next digest, and then set a new mark, which started the work again. A partition that needed longer was reported as not compared.

**Fix.** When that wait ends, `verify` asks the nodes that owe a digest for the CPU time of their digest threads, and goes on waiting while that grows.
A flag that says "at work" would make it wait for ever on a hung disk. A node of 0.6.0 refuses the question, and gets the old waits.

**Cost.** One more admin request. A mark that was skipped is noticed after two waits, not one.

**Tests.** `verify_waits_for_a_digest_for_as_long_as_its_node_works` in `crates/runtime/tests/cluster.rs`, and `effort_grows_while_a_digest_is_unfinished`.
